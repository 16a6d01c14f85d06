# Other users could read logs

**How it showed.** In a `logs/` folder that was there already, a node's log had mode 644.

**Cause.** Only the folder's mode kept others out.

**Fix.** Logs are made with mode 600.

**Test.** `commands`: `logs_are_private_in_a_folder_that_is_not`.
