# Outside `weir run`, a temporary name fires a directory

**Found by** independent testing of the guards and the admitted limits: `temporary-name-fires-a-directory`.

**How it shows.** Under `files = N` with no `matching`, the temporary name of a program outside `weir run` makes up the count, so the reader gets half of that chunk. Give the rule a `matching`.

**Cause**, from reading the code. Outside `weir run`, a file with no rule commits when it is closed, and the count takes every committed name. A `matching` avoids it.

**Fix.** [Dependencies are declared](../declared-dependencies.md): every count needs `matching`. That refusal was once built and taken out again, since it also refused pipelines that write no temporary names.

**Test.** `firing members::the_temporary_name_of_a_program_outside_a_task_does_not_make_up_a_count`.
