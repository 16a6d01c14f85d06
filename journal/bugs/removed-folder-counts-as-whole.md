# A folder that had just been removed counted as whole

**How it showed.** In the simulator's reference model, in 75 of 600 runs. A wait for a job's folder succeeded just as a clean retry removed the failed attempt's folder, when no file had been committed.
`weir wait` and `after` share that code. It has not been seen on real servers.

**Cause.** The wait found the folder by its path, and looked inside a round trip later. A removed folder has no maker and no unfinished file.

**Fix.** After that look, the folder must still exist. Otherwise its path is looked up again.

**Test.** `weir-sim model::three_hundred_runs_of_file_calls_match_the_reference`.

**Limit.** If nothing is at the path then, the wait ends with an error, though the retry may make the folder again.
