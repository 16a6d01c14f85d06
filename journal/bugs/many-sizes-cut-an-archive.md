# An archiver that took thousands of sizes stored files cut short

A program took the sizes of 5,000 growing files with `lstat`, and later read that much of each. It stored 4,096 of them cut short, with no error.

**Found** by independent testing under stress (`many-sizes-cut-an-archive.py`).

**Cause.** The record of the sizes that a task was told emptied itself at 4,096, and a missing record meant that no size had been told.

**Fix.** The record holds 57,000 sizes, which covers a directory of 50,000 and fits a table of 65,536 slots. When it overflows, it keeps for each process and writing node the range of the generations that it drops. That process then gets `EIO` from the `close` of any file in such a range.

Making `lstat` wait once the table is full was turned down: `ls -l` must not hang, and two tasks of one step would wait for each other.

**Cost.** Up to 2 MiB for a task that takes so many sizes. A process that overflows the record also gets errors for files that it reads whole.

**Test.** `firing records::an_archiver_that_took_thousands_of_sizes_so_far_cannot_store_the_first_cut_short`, and for the overflow the unit test in mount `files/told_sizes.rs`.
