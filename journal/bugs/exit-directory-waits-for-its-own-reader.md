# An `"exit"` directory waits for its own reader

**Found by** independent testing of the fixes for 0.11.0: `exit-directory-waits-for-its-own-reader`.

REGRESSION (c75795c3). On 0.10.0 the night ends.

**How it showed.** Three nodes, no fault. The directory `cal` fires on the exit of step `cal` (`tasks = 1`), for `image`. `cal.log` commits `{ after = "done" }`, and `done` has no rule. `cal` writes both and gives 0.
`image` runs `cat cal/* >image; touch done`, and waits for ever. Status says both that `cal` has succeeded and that the directory waits "for its writer step's success". `weir why cal` advises `weir reset`.

**The promise.** An `"exit"` directory fires when its step has succeeded.

**The cause.** `leaves_files_to_settle` (`weir-rules/src/missing.rs`) takes a flag with no rule, or with no `writer`, as unable to need the firing. So `may_take_back` holds the directory for the provisional success. See also `job-log-holds-an-exit-directory`.

**Fix.** With no rule for the flag, this night looks the same as the one in which [firing is wrong](directory-fires-on-a-provisional-success.md). So such rules are refused before the night begins, with the rule to add.
Files inside the step's `"exit"` directories need none, since they hold those in any case. Stored rules still open and wait, and `weir up` and `weir status` name them.

**Cost.** Such a pipeline file needs one more rule, also where the flag is no reader's.

**Test.** `weir-rules declared::a_flag_that_an_exit_directory_would_wait_for_needs_a_rule`.
