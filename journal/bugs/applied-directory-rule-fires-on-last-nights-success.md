# A rule that was applied tonight fired a directory on last night's success

A folder was made on Monday, and half filled on Tuesday. `weir apply` gave it an `"exit"` rule, and it fired at once. A tester of the operator's commands found it.

**Cause.** A directory is told [its night](../which-night.md) only while it has such a rule. Without one it was dated by its making.

**Fix.** When new rules bring a directory under `"exit"`, its shard dates it by the latest task that has committed a file in it. Any other name makes it tonight's.

**Test.** `tasks firing::a_rule_that_is_applied_tonight_fires_each_directory_for_its_own_night`.

**Cost.** Last night's directory waits for tonight's success, or for `weir expect`, if it holds a folder or a file from outside `weir run`.
