# A wait for a FIFO hung with its writer

**Found by** independent testing of the fixes: `wait-for-a-fifo-hangs-with-its-writer`.

**How it showed.** A task made a FIFO and opened it for writing. Another ran `weir wait` on it before reading it, and both hung. That had worked before [the fix to FIFOs as flags](failed-tasks-pipe-counts-as-a-flag.md).

**Cause.** `await_pipe` waited for the maker's success, also for a FIFO that is no rule's flag. The maker cannot succeed until the FIFO is read.

**Fix.** Only a FIFO that some `after` may name waits for its maker. Any other counts once it is there, unless its maker has failed.

**Cost.** For a FIFO that no rule names as a flag, a 0 says only that it exists, as in 0.10.0.

**Test.** `firing flags::a_wait_for_a_fifo_that_is_no_flag_does_not_wait_for_its_maker`.
