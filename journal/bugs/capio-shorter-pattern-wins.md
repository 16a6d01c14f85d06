# The shorter CAPIO-CL pattern wins

**Found by** independent testing of real programs and schedulers: `capio-shorter-pattern-wins`.

**How it shows.** A CAPIO-CL rule by `name` beats a longer one by `dirname`, so a file can commit at its first close.

**Cause**, from reading the code. The translation sorts by the kind of rule first, and only then by length. The manual says that the longer pattern wins.

**Open.** No fix has been tried.

**Test.** `open commits::the_longer_of_two_capio_patterns_wins`, which is marked as known to fail.
