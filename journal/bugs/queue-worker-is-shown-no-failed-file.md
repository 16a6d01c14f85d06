# A queue's next worker summed without a failed part

It passed for a retry, was not shown the failed file, printed its sum and exited 0.

**Cause.** A supposed retry was failed only if it wrote other files.

**Fix.** It fails unless it writes one of the failed task's files again.

**Test.** `retries repeats::a_worker_that_was_not_shown_a_failed_file_fails_even_if_it_writes_nothing`.
