# A listing did not wait for inputs that the rules spell out

**How it showed.** A tester of real programs got one file of two from `cat raw/*.vis`, under `raw/{a,b}.vis`, and under a rule for each name.

**Cause.** Only `*`, `?` and `[` made a listing wait.

**Fix.** `{` does too. For a name that a rule spells out, a listing waits while it is missing and a task of its step is running, or none has succeeded yet.
At first it did not wait for a step that had not begun, which a reading of the code found.

**Test.** `readers listings::a_glob_waits_for_inputs_that_the_rules_spell_out`, `a_glob_waits_for_a_spelled_out_input_whose_step_has_not_begun`.

**Cost.** A reader that lists the folder of an input whose step is never run waits, until `weir finish`.
