# A task that prints into the mount fires its directory too soon

**Found by** independent testing of a fix: `logged-task-fires-a-directory-too-soon`.

**How it shows.** If a task's success also waits for its standard output in the mount, its `"exit"` directory fires while its file under `after` can still fail.

**Cause.** One record covers all that a task has left growing, and the directory cannot wait for a job's log.

**Fix.** A success holds its step's directories if the task has left any file of its own. Once those have committed, its node tells the root group that only the script's files are left.
Waiting for the whole record [was tried](directory-fires-on-a-provisional-success.md), and hung jobs with one log.

**Cost.** One more entry in the root group's log for such a task.

**Test.** `firing nights::a_directory_waits_for_a_tasks_own_growing_file_and_not_for_its_log`.
