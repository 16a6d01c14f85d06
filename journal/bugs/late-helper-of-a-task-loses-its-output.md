# A helper that opened its output after the command had exited lost it, and the task succeeded

**How it showed.** `weir run --task a … -- bash -c 'echo "$x" > >(cat > out)'` exited 0, and there was no `out`. Bash does not wait for a process substitution, and `cat`'s shell got `ENOTCONN` when it opened the file.
The task's `until-read` input was freed, and `weir retries` listed nothing. Under `commit = "close"` 0.9.0 lost the file in 12 runs of 12, and 0.8.0 in none. Under `"exit"` or no rule, 0.8.0 lost it in all 12 too.

**Cause.** A task ended with its command. A run with `--task` [bars what it leaves behind](daemon-overwrites-a-repeat.md), and waited only for files that were already open. Without `--task` the helper could write, but its inputs were freed first.

**Fix.** `weir run` adopts orphans, so it knows what is left. After a command that has exited 0, it waits until it has no children. Those that it had before the command are not the task's: bash makes the `tee` of
`weir run … > >(tee log)` its child. `--daemon NAME` exempts a program, and a wait of 3 s names the processes and that flag. A named daemon is barred as before.

**Other options.** To fail a task that leaves a process would fail every process substitution, and Python's resource tracker, which ends a moment after its parent. A grace period guesses, and so does taking `setsid` or closed streams for the sign of a daemon.

**Cost.** A pipeline that leaves a daemon waits until it is given the flag.

**Tests.** `tasks helpers::`. The three tests that leave a daemon on purpose now name it, and assert what they did.
