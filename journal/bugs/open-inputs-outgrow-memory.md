# Open inputs, tasks and the scout's folders are not counted as memory

**Found by** independent testing of load and size: `open-inputs-outgrow-memory`, `running-tasks-outgrow-memory`, `scout-outgrows-memory`.

**How it shows.** 24,000 open inputs, 1,600 running tasks, or a worker's pattern that leads into 30,000 folders take a server 20 to 40 MiB past its memory limit.

**Cause**, from reading the code. Nothing counts or limits them. An open input takes about 4 KiB, a task that follows a stream 85 KiB, and a folder that the scout follows 3 KiB.

**Open.** No fix has been tried.

**No test.** It needs tens of thousands of files, and minutes.
