# The position after an append is wrong once the file has been cut

**Open.** If the file has been shortened under another node id, an append lands at the true end, but the position follows the old one.

**Cause.** The kernel places an append by the size that it knows, and asks nobody. A server can raise that size, with a store, but not lower it.

**Test.** `handles appends::the_position_after_an_append_to_a_file_that_was_cut_is_the_end`.

Refusing such an append would fail a logger whose log is emptied. Left to try: having the library ask for the size after each lock.
