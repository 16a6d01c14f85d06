# An archive was cut at the size so far

**How it showed.** Python's `tarfile`, outside `weir run` or in the writing step, archived half a file with status 0.

**Cause.** It goes by `stat`, and only five programs were known to.

**Fix.** A process that was told a size so far, and then opens the longer committed file, gets a read that ends at that size. If it closes there, `close` gives an error and its task fails.

**Test.** `an_archiver_that_stops_at_the_size_so_far_fails`.

**Cost.** A process that looked at a file while it was small, and then reads only its start, gets that error too.
