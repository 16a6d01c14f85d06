# An `"exit"` directory waits for its own reader

**Found by** independent testing of the fixes for 0.11.0: `exit-directory-waits-for-its-own-reader`.

REGRESSION (c75795c3). On 0.10.0 the night ends.

**How it showed.** Three nodes, no fault. The directory `cal` fires on the exit of step `cal` (`tasks = 1`), for `image`. `cal.log` commits `{ after = "done" }`, and `done` has no rule. `cal` writes both and gives 0.
`image` runs `cat cal/* >image; touch done`, and waits for ever. Status says both that `cal` has succeeded and that the directory waits "for its writer step's success". `weir why cal` advises `weir reset`.

**The promise.** An `"exit"` directory fires when its step has succeeded.

**The cause.** `leaves_files_to_settle` (`weir-rules/src/missing.rs`) takes a flag with no rule, or with no `writer`, as unable to need the firing. So `may_take_back` holds the directory for the provisional success. See also `job-log-holds-an-exit-directory`.

**Open.** It is the cost of [a fix](directory-fires-on-a-provisional-success.md) for a wrong answer, whose rules look the same. `weir run` names the rule to add.
Refusing such a flag with no rule was built and taken out again, since it also refused pipelines of 0.10.0 whose flag is no reader's.
`EDEADLK` was turned down, since any later task or a person may write a flag that has no `writer`, so no circle can be proved. A limit of 10 minutes would fail the nights whose flag comes at dawn.

**Test.** `open steps::an_exit_directory_does_not_wait_for_a_flag_from_its_reader`, which is marked as known to fail.
