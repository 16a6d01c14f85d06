# The position after an append is wrong once the file has been cut

An append landed at the true end, but the position followed the old one.

**Cause.** The kernel places an append by the size that it knows, and asks nobody. A server can raise that size, with a store, but not lower it.

**Fix.** The library asks for the size after each lock on a handle that only appends. Before each seek on a descriptor that appends, it also asks the server where the last append really ended,
and moves the offset there. That covers cuts with no lock, and appends on other nodes.

Without the library, the server has a shell call `stat` on the appender's descriptor in `/proc`, since it must not call its own mount. That comes before a cut returns, and before a lock that moves the handle.

With no library and no lock, a handle's first append gets `ESTALE` if the kernel has not put it at the end, and the file is shorter than that or was last written by another node.

**Test.** `handles appends::the_position_…`, `an_idle_appender_does_not_fail…`, `an_append_that_would_leave_a_false_position…` and `racing_appends_on_one_node_all_arrive`. `the_position_after_an_append_that_another_has_overtaken…` is expected to fail.

**Open.** With no library and no lock, the position is wrong if another handle on the same node has made the file longer under another node id, as beside one that is open with `a+`.
The server gets the same requests when appends merely race, and those must all succeed. A Go program that has loaded the library, and does not use it, is not refused either.
The bytes are right. A lock before the write avoids it.

The mount cannot mend this. The kernel has fixed the position before it sends the write, the answer has no field for another, and `lseek` sends no request. So a logger that never asks for its position and an indexer that does send the same requests:
both are refused, or neither. To act sooner, every writer would have to wait for all nodes on which the file might be open, and so for any node that is paused. That was not built.

On one node, moving idle appenders to each generation that another task starts was built. It mended the position, and was undone: such a handle's `fstat` gave the other task's uncommitted or failed size,
and its append got `EIO` once that file had been removed (`idle-appender-gets-another-tasks-failed-draft`). The kernel has one size for both uses.

Two more ways were reasoned about, and not built. `EINTR`, once the kernel has been told the size, is retried by Go and Python, but C's stdio gives up, so a shell's racing `>>` would lose lines.
An answer of 0 bytes is retried by stdio, but is an error to Go, and a silent loss to a program that does not look.

Raising only the idle appender's size, with a stored byte, and leaving its handle where it is, was reasoned about too. `fuse_direct_write_iter` takes the position from the size under a lock that belongs to one node id, so appends under two ids would still race.
The answer to the handle's next `fstat` would lower the size again. And an `a+` handle can be mapped, so it could read another task's byte, or zeros, past its own end. No cure is left that is exact.

**Cost.** Without the library, appends that race between nodes can get `ESTALE` as well as `EBUSY`. One more system call for each seek on a descriptor with no ring, and a request if it appends to a file in the mount. A cut beside an appender starts `/bin/sh`.
