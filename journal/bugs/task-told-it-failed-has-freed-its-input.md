# A task was told that it had failed, and had freed its input

Its server died just after the success was logged. `weir run` gave 125, and the retry got `ENODATA` and failed the good output. A tester of the promises found it under random kills.

**Cause.** `weir run` took a closed socket for a failure.

**Fix.** It asks the other nodes how the task ended. If none can say, it gives 125 and says that it does not know.

**Test.** `tasks endings::a_task_whose_report_is_lost_learns_from_the_cluster_how_it_ended`.

**Cost.** Such a `weir run` ends only once its node has been retired.
