# Open inputs, tasks and the scout's folders are not counted as memory

**Found by** independent testing of load and size: `open-inputs-outgrow-memory`, `running-tasks-outgrow-memory`, `scout-outgrows-memory`.

**How it shows.** 24,000 open inputs, 1,600 running tasks, or a worker's pattern that leads into 30,000 folders take a server 20 to 40 MiB past its memory limit.

**Cause**, from reading the code. Nothing counts or limits them. An open input takes about 4 KiB, a task that follows a stream 85 KiB, and a folder that the scout follows 3 KiB.

**Fix, for open inputs.** They are limited by the heap's room, as locks are. Past that, `open` gives `ENFILE`, and the task fails. Sharing that room with the growing files was rejected: it would refuse the readers of 10,000 files on their writer's node.

**Cost.** A node with 32 MiB holds 16,000 such handles, or 12,000 if it is full. One with 1 GiB holds 110,000.

**Test.** `memory heap::more_open_inputs_than_fit_are_refused_until_some_are_closed`.

**Still open,** for tasks and the scout. A task that waited for room could hold up those that it feeds, and one that was refused would fail a night that now ends well. The store gives up memory for them, so only a server with less than about 100 KiB of `--memory` for each task passes its limit.
`memory heap::a_task_for_each_chunk_of_a_scan_stays_within_the_cap` is marked as known to fail.

**Since 84f244c1,** independent testing finds the server of `open-inputs-outgrow-memory` at 129 MiB in 4 runs of 4, where 128 are promised. That commit's reached 127 or 128 in 4 of 4. The cause of the difference is not known.
`scout-outgrows-memory` reached 226 MiB, and 220 on that commit, in one run each.

**That is ended.** A handle costs more than its estimate if each is of another file. From 12,000 on, an `open` now also needs the process to be 16 MiB below its limit, and that server peaks at 109 MiB. The case has no test, since it makes 24,000 files.
