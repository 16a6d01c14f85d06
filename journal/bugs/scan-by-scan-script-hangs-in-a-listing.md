# A script that writes and reads scan by scan hangs

**Open.** Under `raw/*/*.vis`, with `tasks` on the writer step, a script runs one scan's writer, then its reader, and only then the next writer. The reader's `cat raw/1/*.vis` waits for ever, with no error.
A tester of real programs found it. It works on 0.4.0.

**Cause.** The listing waits for the whole step, since a task that has yet to start [may add to any folder](listing-misses-inputs-still-to-come.md).

**To avoid it,** give the scans' folders a directory rule that counts their files, start the readers in the background, or leave `tasks` out.

**Left to try.** Give the listing `EDEADLK` once no task of the step has run for some minutes, or [go on and seal the folder](../when-a-listing-ends.md). Either would also hit a writer that is only waiting in a batch queue.

**Test.** `answers missing::a_finished_scan_is_listed_before_the_next_scans_task_starts`, which is expected to fail.
