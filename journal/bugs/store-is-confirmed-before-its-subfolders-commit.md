# A store is confirmed before the files in its subfolders commit

**Found by** independent testing of the core: `store-is-confirmed-before-its-subfolders-commit`.

**How it shows.** With the manual's rules for a MeasurementSet:

```toml
[[files]]
path = "cal/*.ms/**"
writer = "w"
readers = ["r"]

[[directories]]
path = "cal/*.ms"
writer = "w"
readers = ["r"]
commit = { after = ["cal/{1}.ms/table.dat"] }
```

```sh
weir run --node n1 --step w -- bash -c 'mkdir -p cal/7.ms/DATA; echo head >cal/7.ms/table.dat
    for i in $(seq 3000); do echo x >cal/7.ms/DATA/c$i; done' &
weir wait cal/7.ms && kill -9 $PID_OF_N1
```

The wait gives 0, and about 1,400 of the 3,000 chunks then fail with the node. None does if they are at the top of the store. Nor did any in one run with 300.

**Cause.** A task's `"exit"` files commit one by one, and those at rest 256 at a time (`end_resting`), so an early `table.dat` commits well before the last. The directory fires once its own members are quiet, and `await_dir` does not look below a directory that has a rule.

**Fix.** A task's success commits its files in two rounds. Those that an `after` rule or an `until` names wait until the others' commits are logged, and fail if one of those does.
The wait is in front of the commit itself. Only putting them last in the task's own loop would not do, since anyone who waits for a resting file wakes it.

**Cost.** Such a file commits one round later if its task has other files, and so frees its inputs that much later. In a full cluster it can [wait for the room that it would make](output-that-would-free-room-waits-for-room.md).

**What it leaves.** Files that such rules name have no order among themselves. A file that still grows after its task's end, as one does that is shared with a running task, is not waited for.
[The wait itself](wait-for-a-ruled-directory-ignores-its-subfolders.md) still does not look below a ruled directory.

**Test.** `firing stores::a_file_that_fires_a_store_or_frees_an_input_commits_after_its_tasks_other_files`.
