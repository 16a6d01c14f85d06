# A match was retried without end

With `attempts = 3`, one ran 629 times in 30 s. Its input was a restored version whose retry had failed. A worker whose `weir run` refused to start tried for ever too.

**Found by** independent testing of workers. Reproducers: `match-is-retried-without-end`, `worker-that-can-start-nothing-never-ends`, `long-match-is-tried-for-ever`.

**Cause.** The reader called the input failed, so no attempt was counted, and the scout called it sound. A task that did not start cost nothing.

**Fix.** The scout goes by the input's whole standing, and asks about a restored one as a reader does. Should the two still differ, attempts count once the same input has failed 16 in a row. A worker exits 125 after ten failed starts in a row.

**Test.** `keeping workers::a_match_waits_for_a_restored_input_whose_retry_has_failed` and `a_worker_whose_tasks_cannot_start_exits`.

**Still open**, from reading the code, with no test. A single match that can never start, such as one with a path of 64 KiB, ends its workers, and is not given up.
