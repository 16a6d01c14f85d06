# `until` keeps some inputs whose output has committed

Each night a task reads 40 inputs of the same names into one file, and another task makes the output from both nights' files. Up to 16 of the second night's inputs stay, until their names are used again.
A review of [the fix for tasks with many inputs](until-frees-for-last-nights-output.md) found it. That fix stays, since without it an input is freed unread.

**Cause.** Each file passes on only the last 16 inputs. If the nights' last 16 differ, the output has a record of the old version of an input, and none of the new.

**Now the rule.** [An input that the output's own task did not open stays](../until-frees-what-was-opened.md), and `weir status` says so.

**Test.** `tasks freeing::what_came_of_a_whole_batch_of_inputs_frees_no_version_of_them`.
