# A script that writes and reads scan by scan hangs

**How it showed.** Under `raw/*/*.vis`, with `tasks` on the writer step, a script runs one scan's writer, then its reader, and only then the next writer. The reader's `cat raw/1/*.vis` waited for ever, with no error.
A tester of real programs found it. It works on 0.4.0.

**Cause.** The listing waits for the whole step, since a task that has yet to start [may add to any folder](listing-misses-inputs-still-to-come.md).

**Fix.** A node remembers which process started its latest task of such a step (mount `commands/mount/scripts.rs`). Once that has done nothing for 10 minutes but wait for the reader, the listing gets `EDEADLK`, and `weir status` says what to change.

**Tried.** At first the listing went on after 5 s, and sealed its folder. A review of it ran one such script on each of two hosts, 12 s apart (`late-second-host-fails-the-first-hosts-reader`). The first reader took half a scan with status 0, and the second writer was refused.

**Cost.** If a second such script starts its writer over 10 minutes after the first's has ended, the first's reader gets that error too.

**In 0.8.0.** The script does not succeed. And it waits on if it cannot be seen to wait: it uses `ssh` or `srun`, has a timer or another process at work, or is an interactive shell. No fix is possible. A writer, a reader and then silence is also what weir sees
while a second writer of that same folder is late. One needs the listing to end and the other needs it to last. Give the scans' folders a directory rule, start the readers in the background, or leave `tasks` out.

**Since 0.9.0,** [only the pipeline file ends a wait](../when-a-listing-ends.md). The wait is the rule, and says why after 30 s. A directory rule or `poll` ends it.

**Test.** `readers loops`: `a_script_that_goes_scan_by_scan_waits_for_all_its_writers_tasks`, `a_declared_glob_ends_for_the_writer_or_the_script_that_has_started_it`.
