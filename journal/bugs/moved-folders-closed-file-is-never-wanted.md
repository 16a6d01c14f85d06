# A closed file in a moved folder does not commit

**Found by** independent testing of the core: `moved-folders-closed-file-is-never-wanted`.

**How it showed** (0.10.0, 3 of 3 runs, no fault; first as a hang of 90 s in a random run). The one rule is `path = "done/**"`, `commit = "close"`.

1. Task a, on n1, runs `echo x >work/s/f`, which has no rule, and goes on running.
2. A task on n2 runs `mv work/s done/s`.
3. Task b, on n3, runs `flock lock cat done/s/f`. It waits, though the file is closed.
4. a runs `flock lock true`. After 30 s both still wait, and neither has had `EDEADLK`.

If the new path has no rule (the control), b reads the file at once. Without the lock, b would wait until a ends.

**Promise.** B3 and B7 (either rule would commit it now), and D17.

**Cause** (read). The home keeps the old terms. And `wanting` (`crates/weir-fs/src/awaiting/wanting.rs`, its first function) goes by the rule of the
*new* path, and so never tells the home that the file is wanted. By reading, `weir apply` of a rule over such a file does the same. Why the circle is not found was not traced.

**Open.** No fix has been tried.

**Test.** `open commits::a_closed_file_commits_once_another_node_moves_its_folder_into_a_close_rule`, which is marked as known to fail.
