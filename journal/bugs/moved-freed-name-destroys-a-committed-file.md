# A freed name that was renamed over a file destroyed it

**Found by** independent testing of the core.

**How it showed.** `mv raw/* archive/` gave 0, and put a name with no bytes in place of the only copy. On a disk it would have brought the same bytes.

**Cause.** A rename took a freed file for as safe as the one that it replaced.

**Fix.** That rename gives `ENODATA`, unless the target has no committed bytes, or has been saved. At first a saved target was refused too, which broke three tests in `saving parked`: a freed name must be able to return to its saved path.

**What is left.** Independent testing of the fix found two cases in which `mv` still gives 0 and the target's bytes go: its saved copy had been deleted by hand, or the same task had written it and not yet committed it. Both are [leads](../leads.md).

**Test.** `keeping until::a_freed_name_is_not_renamed_over_a_file_that_has_bytes`, which failed without the fix.

**Cost.** A script that rotates such names must remove an unsaved target first.
