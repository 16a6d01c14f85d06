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

**Open.** No fix has been built, for lack of time. A check at the start would not cover an inner task that is running already, perhaps on another node. To fence that too, the log must know which task has started which.

**Test.** `open steps::a_replaced_task_changes_nothing_by_starting_another`, which is marked.
