# A hung disk hangs a node's first task

**Found by** independent testing of the catalog: `hung-disk-hangs-a-nodes-first-task`.

**How it showed.** If a node's disk hung before its first task, every `weir run` there hung.

**Cause.** `weir run` wrote the library into the `data_dir`, and tries the next place only after an error.

**Fix.** The server writes it there as it starts. A time limit on the write was rejected: a process with a thread in a frozen file system cannot end.

**Cost.** One file of 100 KiB at a node's first start.

**Test.** `commands as_root::a_nodes_first_task_writes_nothing_to_its_data_dir`.

**What is left.** A `weir run` of another release than its server still writes its own library. Like any program on that disk, the library must be read from it if the kernel has dropped its pages.
It has no test. One could be forced with a frozen disk below a folder that no other user can write, which is outside what a test's sandbox cleans up. There was no time to make that safe.
