# A retry trusted a progress file that was ahead of its results

A job appended to `results`, and then to `progress`. Somebody read `progress`, which had no rule and so committed. The job failed. Its retry skipped that item, and found `results` without it. A tester of ordinary programs found it.

**Cause.** Each file goes back to its own last commit.

**Fix.** A retry may start from such a file, or go back on one that was begun before that was last written, but not both. Whichever comes second gives `EIO`, and the log names the two.
Remove the progress file to start afresh, or `weir accept` the results to go on. A file that the retry has written afresh does not count.
A retry that only looks at such a file, as at a marker, may be about to replace it. So it fails at its end, if it has not.

The other remedy was an interim version of the results at each early commit. But a log that somebody follows gets the same calls as a progress file, and a retry that starts from nothing would then append its rows twice. Only the retry shows which it is, by opening the file.

**Tests.** `tasks going_back::a_retry_does_not_trust_a_progress_file_whose_results_it_has_not_found`, `a_file_that_was_watched_does_not_keep_other_retries_from_starting_clean`, `a_retry_does_not_trust_a_marker_whose_results_it_has_not_found`.

**Cost.** A retry that relies on any file of its own which has no rule and committed early fails for an older failed file, [even if that is only its log](retry-gets-eio-for-good.md).

**Related.** The first fix went by times that `cp -p` and `touch` set, and so refused a successful attempt's file. Reviews found that, and the retry now asks the root group how that attempt ended: `a_retry_may_read_what_a_successful_attempt_has_written`.
