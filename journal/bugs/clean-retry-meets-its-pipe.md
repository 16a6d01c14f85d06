# A clean retry found its earlier attempt's FIFO

**Found by** a review of what a clean retry restores.

**How it showed.** An attempt ran `mkfifo pipe` and failed. Its clean retry's `mkfifo` got `EEXIST`.

**Cause.** A link recorded the attempt that made it, and a FIFO did not, so the restore could not tell it from one that was there before.

**Fix.** From level 12 a FIFO has its maker, and the restore removes it as it does a link.

**Cost.** A program that is already waiting in `open` on the old FIFO does not meet the retry, as after `rm -f`.

**Test.** `retries going_back::clean::a_retry_makes_its_pipe_again`.
