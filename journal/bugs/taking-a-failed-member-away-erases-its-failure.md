# Taking a failed member away erased its failure

A retry's `rm` of its failed chunk fired the `after` scan without it, and the retry then got `EPERM`. A clean retry's removal of a member of a fired directory left a listing short. So did a rename above a directory that was missing a member.

**Found** by independent testing of the pipeline file's rules, and of old bugs by new routes (`retrys-rm-fires-a-short-directory.sh`, `clean-retry-empties-a-fired-directory.sh`, `rename-above-forgets-a-missing-member.sh`).

**Cause.** The failed entry was all that held the directory. A vacancy was noted only after the firing, only if the mount had announced the removal, and not through a rename.

**Fix.** The shard notes it where every change of a name passes. A fired directory misses a failed member, whoever removes it. An unfired one under `after` is held until that name has committed again, its task has succeeded, or `weir expect` is run. A waiter asks the root group about the task, and ends the hold or gives `EIO`. Counts and `"exit"` need no hold, since they are not met without the member, and a `deadline` still runs.

**Cost.** An operator who deletes a failed member must also run `weir expect`. One stored field and one note are new at level 12.

**After the fix.** At first the file of a program outside `weir run` held the directory too. Independent testing of the fix (`removed-draft-holds-a-whole-scan.sh`) and the simulator showed that a killed copier's temporary file then stops a whole scan, since it has no success and its name never comes back. Such a file now holds nothing once it is removed, as in 0.10.0. A hold also went with its directory, which was [another bug](retrys-new-folder-fires-empty.md).

Such a file now holds the directory again if a rule with readers singles its name out, since that says that it is no draft. Only its return or `weir expect` ends that hold.
The simulator demanded the old firing. It now allows a hold only where its own ledger has a file that never committed, under a name that is gone.

**What remains.** Under a rule that takes every name, or none, nothing tells that program's failed member from its draft. Removing it lets the directory fire, as `open firing` shows.

**Test.** `firing members`: the four tests of a failed member.

**Ended.** From level 13, weir takes the safe answer: any failed member that is taken away holds the directory. A killed copier's draft does so too, until `weir expect`, unless its name starts with a dot. The test is `firing members::any_removed_failure_of_a_program_outside_a_task_holds_its_directory_unless_it_is_hidden`.
