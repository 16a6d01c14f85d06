# Last night's `weir expect` fired tonight's scan short

**Found by** independent testing of the operator's tools: `last-nights-expect-fires-tonights-scan-short`.

**How it showed.** A count was lowered from 4 to 3, and never met. After `rm` and `weir reset`, the next scan fired at 3 with no mark, and its fourth chunk got `EPERM`.

**Cause.** A new night dropped a lowered count only in a directory that had fired.

**Fix.** It drops it in any that has had files. `weir expect` dates a directory that it does not fire, so a count that is given after the reset stays.

**Cost.** If last night's missing task is run again after the reset, the count must be lowered again.

**Test.** `firing nights::a_lowered_count_that_was_never_met_lasts_only_for_its_night`.
