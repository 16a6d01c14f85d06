# The position after an append is wrong once the file has been cut

An append landed at the true end, but the position followed the old one.

**Cause.** The kernel places an append by the size that it knows, and asks nobody. A server can raise that size, with a store, but not lower it.

**Fix.** The library asks for the size after each lock on a handle that only appends. Before each seek on a descriptor that appends, it also asks the server where the last append really ended,
and moves the offset there. That covers cuts with no lock, and appends on other nodes.

**Test.** `handles appends::the_position_after_an_append_to_a_file_that_was_cut_is_the_end` and `…_with_no_lock`, and for what is left, `the_position_after_a_cut_is_the_end_without_the_library`.

**Open.** Without the library, the position after an append is too far on once another handle has shortened the file. The bytes are right. `fstat` or `SEEK_END` before the write avoids it.
Refusing such an append would fail a logger whose log is emptied. Giving a truncation the appenders' node id would cover `: > log`, but not `ftruncate` or another node,
and would tie an idle appender to a generation that may fail. Left to try: a second process that calls `stat` on the appender's descriptor after a cut. The server must not call its own mount.

**Cost.** One more system call for each seek on a descriptor with no ring, and a request if it appends to a file in the mount.
