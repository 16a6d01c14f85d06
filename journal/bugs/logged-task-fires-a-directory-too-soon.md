# A task that prints into the mount fires its directory too soon

**Found by** independent testing of a fix: `logged-task-fires-a-directory-too-soon`.

**How it shows.** If a task's success also waits for its standard output in the mount, its `"exit"` directory fires while its file under `after` can still fail.

**Cause.** One record covers all that a task has left growing, and the directory cannot wait for a job's log.

**Open.** Waiting for every such record [was tried](directory-fires-on-a-provisional-success.md), and hung jobs with one log. The task's own files need to be settled apart from its log.

**Test.** `open firing::a_directory_waits_for_the_growing_file_of_a_task_that_prints_into_the_mount`, which is marked as known to fail.
