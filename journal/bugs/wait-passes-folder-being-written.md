# A folder that was being filled counted as whole

A file's `after` was met as soon as the folder existed. `weir wait` gave 0 for one that a process outside `weir run` was filling.

**Cause.** `after` did not use `weir wait`'s rule for folders, and that rule knew only of `weir run`.

**Fix.** Both use node `awaiting/folder.rs`. `weir wait` also asks the node that made the folder whether its maker still runs, unless that process is above the command itself, or has left the filling to others.

**Test.** `waits paths::a_file_after_a_folder_waits_for_that_folders_task`, `a_folders_wait_lasts_while_a_process_outside_any_task_fills_it`.
