# A script that writes and reads scan by scan hangs

**How it showed.** Under `raw/*/*.vis`, with `tasks` on the writer step, a script runs one scan's writer, then its reader, and only then the next writer. The reader's `cat raw/1/*.vis` waited for ever, with no error.
A tester of real programs found it. It works on 0.4.0.

**Cause.** The listing waits for the whole step, since a task that has yet to start [may add to any folder](listing-misses-inputs-still-to-come.md).

**Fix.** A node remembers which process started its latest task of such a step (mount `commands/mount/scripts.rs`). Once that has done nothing for 5 s but wait for the reader, the listing [goes on and seals the folder](../when-a-listing-ends.md).
In a folder that all tasks share it gets `EDEADLK`, since a seal would refuse them all.

**Cost.** Each such listing takes 5 s. If several scripts each run one writer and then a reader, and one starts over 5 s after another's writer has ended, that reader or that writer gets an error.

**Open.** It still waits if the script cannot be seen to wait: it uses `ssh` or `srun`, has a timer or another process at work, or is an interactive shell. No fix is possible. A writer, a reader and then silence is also what weir sees
while the second writer of that same folder waits in a batch queue. One needs the listing to end and the other needs it to last, so a timer would give one of them a part. Give the scans' folders a directory rule, or leave `tasks` out.

**Test.** `answers scripts`, and `answers missing::a_finished_scan_is_listed_before_the_next_scans_task_starts`, which is expected to fail.
