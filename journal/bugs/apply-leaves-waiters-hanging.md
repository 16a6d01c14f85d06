# Waits kept the rules that they began under

After `weir apply` had corrected a rule, its readers waited for ever.

**Cause.** A wait read its rule once.

**Fix.** A wait starts again when its rule changes. If there is none left, a listing goes ahead and a missing name gives `ENOENT`.

**Test.** `waits paths::waits_go_by_the_rules_that_are_applied_meanwhile`.
