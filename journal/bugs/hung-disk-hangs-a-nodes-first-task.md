# A hung disk hangs a node's first task

**Found by** independent testing of the catalog: `hung-disk-hangs-a-nodes-first-task`.

**How it shows.** If a node's disk hangs before its first task, every `weir run` there hangs.

**Cause**, from reading the code. `weir run` writes the library into the `data_dir`, and tries the next place only after an error.

**Open.** No fix has been tried.

**No test.** The library goes to a `data_dir` only outside `/tmp`, where the tests' clusters are.
