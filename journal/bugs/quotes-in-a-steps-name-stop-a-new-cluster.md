# Quotation marks in a step's name stopped a new cluster

**Found by** independent testing of the guards and the admitted limits: `quotes-in-a-steps-name-stop-a-new-cluster`.

**How it showed.** A step's name had both kinds of quotation mark. It passed `weir check`, and the cluster never formed.

**Cause.** `write_toml` wrote a key as it would a value, and chose a multi-line string, which no key can be.

**Fix.** The TOML library writes the key.

**Test.** `commands odd_names::a_steps_name_may_have_both_kinds_of_quotation_mark`.
