# A `weir run` inside a replaced task overwrites its repeat's result

**Found by** independent testing of the clients: `inner-run-goes-round-its-tasks-fence`.

**How it shows.** A task's script sleeps, and then calls `weir run` for its output:

```
weir run --step scan --task 7 -- bash -c "sleep 3; cd /; weir run --step calibrate -- sh -c 'echo old >\$WEIR_MOUNT/cal'"
```

A repeat with `--task 7` starts on another node meanwhile, writes `new` and succeeds. The replaced run then starts its inner task, which commits `old` over that. If the script writes the file itself, it is refused.
The same happens if the inner task was already running, and after `SIGKILL` of the outer `weir run`. In an attempt of `weir work` that fails, an inner task's outputs commit, once for each attempt.

**Cause.** `begin` in `server/tasks.rs` checks only the caller's user. It does not pass the gate of the task that the caller is in, as [other commands do](commands-go-round-a-tasks-fence.md), and the new task gets a tag of its own.
A running inner task is another task by design, and nothing fences it with the outer one.

**Fix.** A task that can be replaced may start no other. One with `--task`, or of `weir work`, sets `WEIR_REPLACEABLE`, and a `weir run` that finds this refuses, unless it is in a batch job that the task has submitted.
It is refused every time, and not only once its task has been replaced, so a pipeline's first trial shows it. To fence an inner task with the outer one, the log would have to know which has started which, on any node.

**Cost.** Such a script must run its commands directly. Unsetting the variable declares that an inner task is to be on its own. The inner tasks of a killed run with no `--task` go on, as its orphans would on a disk.

**Test.** `retries fencing::a_replaced_task_changes_nothing_by_starting_another`.
