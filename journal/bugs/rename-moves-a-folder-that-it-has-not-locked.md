# A rename met a folder that it had not locked

**How it showed.** In the simulator's reference model, a rename onto an empty folder got `ENOTEMPTY`, when its source was made during the call. It has not been seen on real servers.

**Cause.** The renamer saw no folder under the old name, so it took no locks and did not prepare the target. The log then moved whatever had the name. That also skipped the check that a folder does not move below itself.

**Fix.** A rename says which folder it has locked, if any. The log refuses it if the name stands for something else, and the renamer starts again.
It also starts again if the target's folder is being moved or removed. That used to give "it was changed meanwhile", in 3 of 600 runs.

**Test.** `weir-sim model::three_hundred_runs_of_file_calls_match_the_reference`.

**Cost.** A field in log format 10. Each new start waits 20 ms, and after twice the cluster's timeout the error is given.
