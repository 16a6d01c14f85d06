# A listing did not go on past a writer that waited for its output

**How it showed.** A tester of real programs ran a loop in which the writer waits for its reader's `out/ack`. With `prog > out/ack` both got `EDEADLK`, and with `weir wait out/ack` both hung.

**Cause.** Only a wait in the mount for a missing name counted as [polling](../when-a-listing-ends.md).

**Fix.** So does a wait for a file that a reader of that step is writing, also in `weir wait`. A circle of just those two tasks is spared for 40 s. If the writer adds an input before that file has committed, the reader fails.

**Cost.** Each round of such a loop takes 10 s. A writer that still has an input open gets `EDEADLK` as before.

**Since 0.9.0,** [only the pipeline file ends a wait](../when-a-listing-ends.md). The wait is back, unless the folder has a directory rule or the reader polls.

**Test.** `readers loops`.
