# The script of retries gave 0 though it had run nothing

When only a source step's tasks had failed, `weir retries | bash -e` exited 0 and their files stayed failed.

**Cause.** Those lines are comments, and the warning went only to standard error.

**Fix.** Such a script ends with `false`, after the lines that can run.

**Test.** `retries failed_files::weir_advises_no_second_run_of_a_source_step_unless_it_starts_clean`.

**Cost.** Whoever uncomments the lines must remove that one.
