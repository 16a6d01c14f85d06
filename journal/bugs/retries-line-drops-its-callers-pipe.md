# A retry's line runs without its caller's pipe

**Found by** independent testing of the operator's tools: `retries-line-drops-its-callers-pipe`.

**How it shows.** A Python driver feeds a task through `Popen(stdin=PIPE)`, some time after its start. The task's line from `weir retries` reads `/dev/null`, and counts as the success.

**Cause.** A pipe that is empty at the start passes for no input, unless a shell's command is seen to feed it. `srun` and `sshd` give every task such a pipe.

**Fix.** `weir run` opens the pipe once more, with `O_ASYNC`, so the kernel signals it for each write and for the last writer's close. A real-time signal keeps those apart.
The first write is logged at once, so it counts for a task whose node is lost too. The line then has `--needs stdin`. These ways were rejected:

| Way | Why not |
|---|---|
| Refuse for every pipe | Every line of a night under `srun` would refuse |
| Watch the pipe for a read with inotify | Each task would take one of its user's 128 instances from the programs. A lost node would still report nothing |
| Relay the pipe through `weir run` | It would take bytes that a script's later commands are to read |

**Cost.** One descriptor, and one entry in the log at level 12 for a task that is fed. A line also refuses if its task was sent bytes that it never read.

**What cannot be watched.** A socket cannot be opened again, nor can another user's pipe, and the flags of the task's own descriptor are not weir's to change. Such an input now counts as fed, unless it had ended before the task began.
So lines also refuse under a launcher that gives its tasks an idle socket, or after `sudo -u` in a pipe.

**Second fix.** A node can be lost between the first write and its entry in the log. The catalog then holds just what it does for a task whose pipe was never written to.
So the line of every lost task that had a pipe refuses, until the operator says with `weir retries --ignore-pipes` that the launcher's pipes bring nothing. A task that is known to have been fed refuses even then.
That costs a night under `srun` one flag.

**Tests.** `retries lines::a_line_needs_a_pipe_that_was_empty_at_first_only_if_that_was_written_to`, `the_line_of_a_lost_task_needs_the_pipe_that_it_was_fed_through`,
`a_line_needs_a_socket_unless_that_had_been_shut_before_its_task_began` and `the_line_of_a_task_that_was_fed_just_before_its_loss_refuses`.

**A regression of the fix.** A fed task's end waited for that log entry before it settled its files, so they did not fail while the root group was away. A whole run of the suite found it, when `a_task_that_exits_before_it_is_logged_as_overdue_commits_nothing` was slow enough to hear of its input.
Only the entry of the task's end now waits. `tasks cancelling::a_task_that_was_fed_fails_its_file_while_the_root_group_is_away` failed without that.
