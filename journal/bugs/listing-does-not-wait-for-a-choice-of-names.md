# A listing did not wait for inputs that the rules spell out

**How it showed.** A tester of real programs got one file of two from `cat raw/*.vis`, under `raw/{a,b}.vis`, and under a rule for each name.

**Cause.** Only `*`, `?` and `[` made a listing wait.

**Fix.** `{` does too. For a name that a rule spells out, a listing waits while it is missing and a task of its step is running.

**Test.** `answers listings::a_glob_waits_for_inputs_that_the_rules_spell_out`.
