# After a crash, a commit stalls where no node can write its spill

**Found by** independent testing of [a server that comes back](../a-server-that-comes-back.md). It is open, and its cause is not known.

**How it shows.** Three supervised nodes ran under `scripts/old-kernel 6.1`, with their data in the guest's `/tmp`, an overlay over tmpfs. Writes to the spill get `EINVAL` there, probably since the overlay takes `O_DIRECT` and the tmpfs does not.

1. A shell wrote `f` and `g` on n2.
2. A task with `handles_errors` opened `f` on n1, began an output, and read `g`.
3. n1's server was killed, and came back.
4. A shell wrote `f` and `g` again on n2.

`f` stayed growing, with status healthy, and the task waited for its commit. Two runs showed that wait, and two more stalled where nobody looked. No wrong bytes were read.

With the data in `/dev/shm`, the same steps passed, in one run. So they did in `/tmp` without the crash. A crash without `--supervise` was not tried, and nor was a disk that refuses writes on a later kernel.

**Tests.** None.
