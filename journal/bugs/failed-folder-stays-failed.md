# A failed task's folder could never be used again

Once the task that made a folder had failed, its readers and `weir wait` got an error until that same task succeeded. For a lost scan, or a corrected command line, that never happens.

**Cause.** [The failure outlasts write-offs and resets](wait-ends-during-retry.md), and nothing else ended it.

**Fix.** `weir accept` on the folder ends it. So does a later night's task of the same step that adds a name there.

**Test.** `waits paths::a_failed_tasks_folder_can_be_accepted`, `a_later_nights_task_takes_over_a_folder_whose_maker_failed`.

**Cost.** A task asks the root once about each maker, from an earlier night, of the folders above its files.
