# A close beside a write miscounted the room for closed files

**How it showed.** Twelve processes appended to one file with `>>`. In 4 of 10 runs an unoptimised server stopped at an overflow. An optimised one would have wrapped round, and could have made later closes wait for their second copies.

**Cause.** A close read the file's size twice: once to count it, and once to remember what to take off. Another handle wrote in between.

**Fix.** It reads the size once.

**Test.** `handles appends::racing_appends_on_one_node_all_arrive`.

**Cost.** None.
