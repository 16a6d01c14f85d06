# Outside `weir run`, a temporary name fires a directory

**Found by** independent testing of the guards and the admitted limits: `temporary-name-fires-a-directory`.

**How it shows.** Under `files = N` with no `matching`, the temporary name of a program outside `weir run` makes up the count, so the reader gets half of that chunk. Give the rule a `matching`.

**Cause**, from reading the code. Outside `weir run`, a file with no rule commits when it is closed, and the count takes every committed name. A `matching` avoids it.

**Fix.** Nothing tells a closed `2.tmp` from a closed `2.vis`, and the ingest's calls must not be refused. So the rules are: a count with readers needs a `matching`, unless it or a rule for its files names a `writer`.
Stored rules still open, and `weir up` and `weir status` name them. A program outside `weir run` that writes where a step is declared to is not covered.

**Cost.** Such a pipeline file needs one more key.

**Test.** `weir-rules declared::a_count_that_no_step_writes_needs_matching`.
