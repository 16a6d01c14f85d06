# A daemon of a run that had succeeded overwrote its repeat's result

**How it showed.** A run with `--task` left a process behind, and succeeded. Its repeat wrote the output again. The process then wrote over that, or added its bytes to it through a descriptor that it had kept.

**Cause.** A repeat fences only runs that are still going. What a success left behind counted as any other process.

**Fix.** A run with `--task` bars its processes as it ends, as a failed one does. It first waits for any file that they have open for writing, and fails if one stays open.
To bar them only when a repeat starts would break less, but the catalog would have to remember every success's node, and each repeat wait for that node.

**Test.** `retries fencing::a_daemon_of_an_attempt_that_succeeded_does_not_overwrite_its_repeat`, and the two after it.

**Cost.** A daemon that needs the mount must start outside such a run.

**A second route.** A node remembered only the last 65,536 barred runs, and let in what an older one had left. It now keeps one bit for each run, and refuses what it does not know.
That takes up to 2 MiB, and a new process of a daemon that is 16 million runs old is refused even if its run had no `--task` and succeeded.
The test is weir-process's `what_a_barred_task_has_left_is_refused_however_many_come_after_it`. It was not run without the fix.
