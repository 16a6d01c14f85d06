# A folder that had just been removed counted as whole

**How it showed.** In the simulator's reference model, in 75 of 600 runs. A wait for a job's folder succeeded just as a clean retry removed the failed attempt's folder, when no file had been committed.
`weir wait` and `after` share that code. It has not been seen on real servers.

**Cause.** The wait found the folder by its path, and looked inside a round trip later. A removed folder has no maker and no unfinished file.

**Fix.** After that look, the folder must still exist. Otherwise its path is looked up again.

**Test.** `weir-sim model::three_hundred_runs_of_file_calls_match_the_reference`.

**After the fix.** If nothing was at the path then, the wait ended with an error, though the retry would make the folder again. It now goes on while the retry of the folder's maker runs, and asks the root group twenty times a second meanwhile.
The test is `waits paths::a_wait_for_a_folder_outlasts_its_clean_retry`. It covers a folder with an `after` rule too.
