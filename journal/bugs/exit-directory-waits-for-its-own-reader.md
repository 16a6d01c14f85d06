# An `"exit"` directory waits for its own reader

**Found by** independent testing of the fixes for 0.11.0: `exit-directory-waits-for-its-own-reader`.

REGRESSION (c75795c3). On 0.10.0 the night ends.

**How it showed.** Three nodes, no fault. The directory `cal` fires on the exit of step `cal` (`tasks = 1`), for `image`. `cal.log` commits `{ after = "done" }`, and `done` has no rule. `cal` writes both and gives 0.
`image` runs `cat cal/* >image; touch done`, and waits for ever. Status says both that `cal` has succeeded and that the directory waits "for its writer step's success". `weir why cal` advises `weir reset`.

**The promise.** An `"exit"` directory fires when its step has succeeded.

**The cause.** `leaves_files_to_settle` (`weir-rules/src/missing.rs`) takes a flag with no rule, or with no `writer`, as unable to need the firing. So `may_take_back` holds the directory for the provisional success. See also `job-log-holds-an-exit-directory`.

**Fix.** [Dependencies are declared](../declared-dependencies.md): the flag needs a rule with its `writer`, and the circle that this shows is refused.
`EDEADLK` was turned down, since any later task or a person may write a flag that has no `writer`, so no circle can be proved. A limit of 10 minutes would fail the nights whose flag comes at dawn.

**Test.** `a_file_may_not_wait_for_what_needs_its_steps_exit_directory` and `what_after_or_until_names_needs_a_rule_with_a_writer`, in the rules' tests.
