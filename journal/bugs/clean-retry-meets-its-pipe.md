# A clean retry finds its earlier attempt's FIFO

**How it shows.** An attempt runs `mkfifo pipe` and fails. Its clean retry's `mkfifo` gets `EEXIST`.

**Cause.** A link records the attempt that made it, and a FIFO does not, so the restore cannot tell it from one that was there before.

**Open.** It needs a maker in the stored entry. Remove the FIFO before making it, or make it outside the mount.

**Test.** `retries going_back::clean::a_retry_makes_its_pipe_again`, which is expected to fail.
