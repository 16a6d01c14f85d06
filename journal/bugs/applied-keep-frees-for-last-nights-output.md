# A rule that was applied late freed tonight's input for last night's output

`weir apply` added `keep = { until }`, and an unread input went at once. A tester of the operator's commands found it.

**Cause.** Which outputs are too old is noted when a file gets its name, by the rules of that moment.

**Fix.** New rules mark the files that they keep until another path. An output frees one of those only if both of its times are later. To free none would have been safe, but the rule is applied to make room.

**Test.** `tasks freeing::a_rule_that_is_applied_late_frees_only_for_later_outputs`.

**Cost.** One stored field. For these files, hosts' clocks must agree to within the time between an old output and the next input.
