# A reader fails if its writer idles and looks for a stop flag

**Open.** Between two scans, a writer does nothing for over 10 s but look for a file such as `STOP`. If no other task is at work, its reader's listing goes on without it, and that reader then fails. A review of the fix found it.

**Cause.** Those are the very calls of [a writer that polls for the reader's output](folder-reader-and-peer-wait-for-each-other.md). An error here was chosen over a wait there that never ends.

**To avoid it,** give the folder a directory rule, or give the flag a rule whose `writer` is not the reader or a step after it.

**Test.** `a_glob_outlasts_a_writer_that_idles_and_looks_for_a_stop_flag`, which is expected to fail.
