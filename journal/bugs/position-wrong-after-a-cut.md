# The position after an append is wrong once the file has been cut

An append landed at the true end, but the position followed the old one.

**Cause.** The kernel places an append by the size that it knows, and asks nobody. A server can raise that size, with a store, but not lower it.

**Fix.** The library asks for the size after each lock on a handle that only appends. Before each seek on a descriptor that appends, it also asks the server where the last append really ended,
and moves the offset there. That covers cuts with no lock, and appends on other nodes.

Without the library, the server has a shell call `stat` on the appender's descriptor in `/proc`, since it must not call its own mount. That comes before a cut returns, and before a lock that moves the handle.

**Test.** `handles appends::the_position_…` and `an_idle_appender_does_not_fail…`. `the_position_of_an_idle_appender…` and `the_position_after_an_append_follows_another_nodes_cut…` are expected to fail.

**Open.** With no library and no lock, the position is wrong after the first append that follows another node's change, or another task's change beside a handle that has yet to write. So it is for a program whose descriptors the server may not see.
The bytes are right. A lock before the write avoids it.

The mount cannot mend this. The kernel has fixed the position before it sends the write, the answer has no field for another, and `lseek` sends no request. So a logger that never asks for its position and an indexer that does send the same requests:
the first must succeed, and the second could only be refused. To act sooner, every writer would have to wait for all nodes on which the file might be open, and so for any node that is paused. That was not built.

On one node, moving idle appenders to each generation that another task starts was built. It mended the position, and was undone: such a handle's `fstat` gave the other task's uncommitted or failed size,
and its append got `EIO` once that file had been removed (`idle-appender-gets-another-tasks-failed-draft`). The kernel has one size for both uses.

**Cost.** One more system call for each seek on a descriptor with no ring, and a request if it appends to a file in the mount. A cut beside an appender starts `/bin/sh`.
