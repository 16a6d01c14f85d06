# A script hung on the file that its own task had written

In `dash`, `weir run … > a.dat` gave 0 under `commit = "exit"`, and the reader on the next line waited for ever. A tester of ordinary programs found it.

**Cause.** `dash` opens the file itself, so the commit waited for the script's exit.

**Fix.** If a file has no bytes but those of its one task, which has exited 0, the script's last close commits it, as under `bash`.

**Test.** `handles outsiders::a_tasks_redirected_output_commits_while_its_script_goes_on`.
