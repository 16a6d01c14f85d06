# A script hung on the file that its own task had written

In `dash`, `weir run … > a.dat` gave 0 under `commit = "exit"`, and the reader on the next line waited for ever. A tester of ordinary programs found it.

**Cause.** `dash` opens the file itself, so the commit waited for the script's exit.

**Fix.** If the file was opened for one task, which has exited 0, it commits once the script does nothing but wait for its reader. That takes about a second.
The first fix committed it at the script's close. A review showed that a reader then missed what the script's next line appended: `reader-gets-a-scripts-exit-file-before-its-second-part`.

**Tests.** `handles outsiders::a_tasks_redirected_output_commits_while_its_script_goes_on`, `a_reader_waits_for_all_that_a_script_adds_to_its_tasks_output`.

**Cost.** Only a reader on the script's own node is seen to wait. For one that it starts on another, redirect inside the task.
