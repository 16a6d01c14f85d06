# A helper that opens its output after the command has exited loses it, and the task succeeds

**How it shows.** `weir run --task a … -- bash -c 'echo "$x" > >(cat > out)'` exits 0, and there is no `out`. Bash does not wait for a process substitution, and `cat`'s shell gets `ENOTCONN` when it opens the file.
The task's `until-read` input is freed, and `weir retries` lists nothing. Under `commit = "close"` it lost the file in 12 runs of 12, and 0.8.0 in none. Under `"exit"` or no rule, 0.8.0 lost it in all 12 too.

A helper that has opened its file by then is awaited. `cat in > >(gzip > out.gz)` won that race in 15 runs of 15.

**Cause.** A run with `--task` [bars what it leaves behind](daemon-overwrites-a-repeat.md), and waits only for files that are already open. Its success is logged before the helper is refused.

**Open.** The run could wait for its processes, or fail if any is left. Have the task `wait` for its helpers, or use a plain pipe.

**Test.** `tasks fencing::a_task_does_not_succeed_without_the_output_of_a_late_helper`, which is expected to fail.
