# A wait for a FIFO hung with its writer

**Found by** independent testing of the fixes: `wait-for-a-fifo-hangs-with-its-writer`.

**How it showed.** A task made a FIFO and opened it for writing. Another ran `weir wait` on it before reading it, and both hung. That had worked before [the fix to FIFOs as flags](failed-tasks-pipe-counts-as-a-flag.md).

**Cause**, from reading the code. `await_pipe` waits for the maker's success, also for a FIFO that is no rule's flag. The maker cannot succeed until the FIFO is read.

**Open.** No fix has been tried. A listed reader can open the FIFO without `weir wait`.

The fix that brought this was kept, since it ends a wrong answer.
