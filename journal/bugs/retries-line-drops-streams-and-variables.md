# A line from `weir retries` ran without its task's streams or variables

**Found by** independent testing of the operator's tools: `retries-line-drops-its-output-and-frees-its-input`, `retries-line-runs-without-a-variable`, `retries-line-drops-a-users-variable`, `retries-line-runs-without-its-pipe`.

**How it showed.** A result that had gone to another disk, or into a pipe, went to the operator's terminal, and its input was freed. Other lines read `/dev/null` in place of a slow pipe, or ran without `TERMS=3`, and counted as the success.

**Cause.** Only an output in the mount was kept. An empty pipe passed for no input. Variables beyond 4 KiB were dropped, and so were those that merely began like a login's.

**Fix.** A line redirects to the same file on any disk, and adds to one that others may have printed into. It refuses without a pipe that the caller had made, or that another command was feeding. One digest stands for the variables that do not fit, and common words count as a login's only beside a sign of their program.

**Cost.** A retry prints where its task did, and more lines refuse.

**What failed.** The first version emptied a file to which a later task had added (`retries-line-truncates-later-tasks-results`), and missed a loop's pipe (`retries-line-misses-a-loops-pipe`). The file's time missed a task that had added to it before the failure (`retries-line-truncates-a-concurrent-tasks-result`). A line now refuses to replace any file there that has bytes, and refuses for a script's pipe if the step's inputs are freed.

**More routes.** A caller that reads both of a task's outputs from pipes looks just like `srun` or `sshd`. Its line now refuses if the step's inputs are freed and no rule names it as a writer, which costs such a step's lines under `srun` too.
From dash or Python, a line appended to its failed attempt's half output on another disk (`retries-line-appends-to-its-failed-attempts-output`), and now refuses. So does one whose task read a named pipe or a process substitution (`retries-line-drops-its-callers-pipe`).

**A rule's writer** may print a result into such pipes too. Nothing that a process can see tells `srun` showing a log from a caller that keeps a result, and `srun … > FILE` is both.
So its line refuses as well if its inputs are freed. [`--ignore-pipes`](retries-line-drops-its-callers-pipe.md) lifts that for writers and other steps alike.

**Tests.** `retries lines::a_line_prints_into_the_same_file_on_another_disk`, `a_line_refuses_to_run_without_its_pipes_or_any_variable` and `a_writers_line_refuses_to_drop_what_it_printed_into_two_pipes`.
