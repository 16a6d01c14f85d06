# A script that writes and reads scan by scan hangs

**How it showed.** Under `raw/*/*.vis`, with `tasks` on the writer step, a script runs one scan's writer, then its reader, and only then the next writer. The reader's `cat raw/1/*.vis` waited for ever, with no error.
A tester of real programs found it. It works on 0.4.0.

**Cause.** The listing waits for the whole step, since a task that has yet to start [may add to any folder](listing-misses-inputs-still-to-come.md).

**Fix.** A node remembers which process started its latest task of such a step (mount `commands/mount/scripts.rs`). Once that has done nothing for 10 minutes but wait for the reader, the listing gets `EDEADLK`, and `weir status` says what to change.

**Tried.** At first the listing went on after 5 s, and sealed its folder. A review of it ran one such script on each of two hosts, 12 s apart (`late-second-host-fails-the-first-hosts-reader`). The first reader took half a scan with status 0, and the second writer was refused.

**Cost.** If a second such script starts its writer over 10 minutes after the first's has ended, the first's reader gets that error too.

**Open.** The script does not succeed. And it waits on if it cannot be seen to wait: it uses `ssh` or `srun`, has a timer or another process at work, or is an interactive shell. No fix is possible. A writer, a reader and then silence is also what weir sees
while a second writer of that same folder is late. One needs the listing to end and the other needs it to last. Give the scans' folders a directory rule, start the readers in the background, or leave `tasks` out.

**Test.** `answers scripts`, of which the test of the error takes 10 minutes and so runs only on request. `answers missing::a_finished_scan_is_listed_before_the_next_scans_task_starts` is expected to fail.
