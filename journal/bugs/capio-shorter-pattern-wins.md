# The shorter CAPIO-CL pattern wins

**Found by** independent testing of real programs and schedulers: `capio-shorter-pattern-wins`.

**How it showed.** A CAPIO-CL rule by `name` beats a longer one by `dirname`, so a file can commit at its first close.

**Cause**, from reading the code. The translation sorts by the kind of rule first, and only then by length. The manual says that the longer pattern wins.

**Fix.** It sorts by length, and the kind only breaks a tie. A file's own name, with no wildcard, still beats every pattern.

**Cost.** A workflow that relied on the old order gets the `dirname`'s rule once it is applied again.

**Test.** weir-rules `capio the_longer_pattern_wins_whether_it_is_a_name_or_a_dirname`.
