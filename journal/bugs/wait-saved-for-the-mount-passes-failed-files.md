# A wait that names the top of the mount passes over failed files

**Found by** independent testing of the operator's tools.

**How it shows.** `weir wait --saved .` in the top of the mount gives 0 while a result there grows, and after it has failed. One folder down, it waits and gives 1.

**Cause.** The command sends the same empty path for the top and for no path, which covers only what has met its rule.

**What failed.** For a top that was named, the command first made the plain wait, as a server does for any other folder. Independent testing found that this waits for the inputs of every rule, even one that saves nothing.
With all results saved, it hung if a `writer` with no `tasks` had not been finished, or if the job's own log was in the mount. It gave 1 if a rule had `readers` and no `writer`. So it was undone.

**Fix.** The request says that the top was named. The server then waits only for the rules that save and have a `writer`, for the saved files that grow, and for each store as if it had been named.

**Test.** `saving waits::a_wait_that_names_the_top_of_the_mount_covers_each_result_and_nothing_else`.
