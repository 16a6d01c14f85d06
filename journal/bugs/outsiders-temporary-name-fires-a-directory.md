# Outside `weir run`, a temporary name fires a directory

**Found by** independent testing of the guards and the admitted limits: `temporary-name-fires-a-directory`.

**How it shows.** Under `files = N` with no `matching`, the temporary name of a program outside `weir run` makes up the count, so the reader gets half of that chunk. Give the rule a `matching`.

**Cause**, from reading the code. Outside `weir run`, a file with no rule commits when it is closed, and the count takes every committed name. A `matching` avoids it.

**Open.** Nothing tells a closed `2.tmp` from a closed `2.vis`, and the ingest's calls must not be refused.
Refusing a count that has readers, no `matching` and no `writer` was built and taken out again, since it also refused pipelines of 0.10.0 that write no temporary names.

**Test.** `open firing::a_temporary_name_does_not_make_up_a_count`, which is marked as known to fail.
