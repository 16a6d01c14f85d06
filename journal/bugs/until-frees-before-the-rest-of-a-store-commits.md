# `until` frees an input before the rest of its task's store commits

**Found by** independent testing of the core: `until-frees-before-the-rest-of-a-store-commits`.

**How it shows.** `raw/*` is kept `{ until = "cal/{1}.ms/table.dat" }`, and `cal/*.ms/**` commits on `"exit"`.

```sh
weir run --node n1 --step w -- bash -c 'x=$(cat raw/7); mkdir cal/7.ms; echo head >cal/7.ms/table.dat
    for i in $(seq 3000); do echo $x >cal/7.ms/c$i; done' &
while : <raw/7; do sleep .01; done; kill -9 $PID_OF_N1
```

The input is freed, and about 1,350 of the 3,000 chunks fail with the node. The task counts as lost, and cannot be run again. Under `"until-read"` the input goes only after all have committed.
`weir down` at that moment lost nothing, and nor did a `SIGTERM` to `weir run`.

**Cause.** The awaited file frees its inputs as it commits. The other files that wait for the same exit commit [later](store-is-confirmed-before-its-subfolders-commit.md), and only an attempt of `weir work` has them sealed first.

**Fix.** The awaited file commits after its task's other files. [That entry](store-is-confirmed-before-its-subfolders-commit.md) says what it leaves.

**Cost.** The inputs are freed one round of commits later, and take room until then.

**Test.** `firing stores::a_file_that_fires_a_store_or_frees_an_input_commits_after_its_tasks_other_files`.

**Independent testing of the fix.** A node was killed under 30 such tasks, and none of the 15 whose inputs had been freed lost a file. Before the fix, 1 of 3 did.
Renames, links, shared files, chains of `after` and a `weir down` during the commits gave the same answers before and after. A full cluster [can now wait](output-that-would-free-room-waits-for-room.md).
