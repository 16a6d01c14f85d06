# A firing lands on a renamed directory

**Found by** independent testing of the pipeline file's rules: `firing-lands-on-a-renamed-directory`.

**How it shows.** A directory that is renamed just as it fires can fire under its new path, whose rule is not met.
Folders were moved from one `after` rule to another while the first rule's flag committed. It showed within 26 renames.

**Cause**, from reading the code. `Upkeep::Fire` names no path, so the shard cannot tell that it is outdated. `Upkeep::Free` has the same gap.

**Open.** No fix has been tried.

**No test.** The rename must be logged between the leader's look and its own entry, which cannot be forced from outside.
