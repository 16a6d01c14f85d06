# An input was freed although what its task had printed was not safe

**How it showed.** Two tasks printed into one job's log, while the other nodes were full. The second succeeded after 20 s, and its `"until-read"` input was freed. Its node was then killed.
`weir salvage` had 1.5 MiB of the 6 that it had printed, and `weir retries` listed nothing. Comparing the manual with the code found it.
The input was also freed if another task's error had failed the log before this task ended.

**Cause.** [The wait for the log's second copy](loop-into-one-file-frees-inputs-before-its-output.md) gave up after 20 s or at a stall, and its result was ignored. A file that had already failed was not waited for at all.

**Fix.** The task's end waits no longer than before, but its inputs then stay until the copy is confirmed, whatever their size. If the file fails first, they stay for good.

**Other options.** A wait with no limit would hold up a success that may itself make room. To fail the task would let one task's error in a shared log fail all the others.

**Cost.** A full cluster no longer drains by freeing such inputs, until the log's second copy finds room. The inputs of tasks that were running when their log failed must be read again or removed, and `weir retries` does not list those tasks.

**Tests.** `tasks job_logs::`. Two of the three failed before the fix. The third shows that the input is freed once there is room.
