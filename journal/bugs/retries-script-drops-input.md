# A line from `weir retries` did other work than its task

Reproducers: `retries-script-drops-input`, `retry-line-loses-slurm-rank`, `retry-runs-outside-its-mount`, `retries-fail-after-drain`.

It lacked the task's variables and input, all but one of its rank's variables, and its node. After a drain it named a mount that was gone.

**Cause.** Only the command, the directory and one rank were recorded.

**Fix.** A launch records every variable of its launcher, its directory from the top of the mount, a file on standard input, a file of the mount on standard output, and a digest of each other variable. The line restores the former, and names the node. For a variable that differs, or input that was read from a pipe, it has `--needs`, and `weir run` refuses. Values are not stored, since they may be secret. A pipe that was still empty when the task started goes unnoticed.

**Test.** `retries lines::a_line_*`.

**Cost.** Each task's start is about 1 KB larger in the root's log, and fewer failed tasks are kept.
