# A discard changed the rules

**How it showed.** After two `weir apply` at once, or a killed one, the next `weir down --discard` brought other rules back.

**Cause.** Each command wrote its own rules to the folder, in any order.

**Fix.** `apply` and `down` copy the rules that the catalog has, under the folder's lock.

**Test.** `commands`: `a_discard_keeps_the_rules_that_were_in_force`.
