# A retry's line runs without its caller's pipe

**Found by** independent testing of the operator's tools: `retries-line-drops-its-callers-pipe`.

**How it shows.** A Python driver feeds a task through `Popen(stdin=PIPE)`, some time after its start. The task's line from `weir retries` reads `/dev/null`, and counts as the success.

**Cause.** A pipe that is empty at the start passes for no input, unless a shell's command is seen to feed it. `srun` and `sshd` give every task such a pipe.

**Open.** A named pipe and a process substitution [are fixed](retries-line-drops-streams-and-variables.md). These ways were weighed for the rest, and none was built:

| Way | Why not |
|---|---|
| Refuse for every pipe | Every line of a night under `srun` would refuse |
| Watch the pipe for a read with inotify | Each task would take one of its user's 128 instances from the programs. A lost node would still report nothing |
| Relay the pipe through `weir run` | It would take bytes that a script's later commands are to read |

**Test.** `open commands::a_line_refuses_to_run_without_what_its_caller_fed_the_task_later`, which is marked as known to fail.
