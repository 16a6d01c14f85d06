# A firing ended waits for files that it did not cover

Listings ended short with status 0: of `*.flag` beside a count of `*.vis`; of a subfolder after `weir expect`; of a subfolder that a failed repeat had cleared; and of a scan that came as a link.

**Found** by independent testing of the pipeline file's rules (`count-ends-a-listing-of-uncounted-inputs.sh`, `expected-count-ends-waits-below-it.sh`, `fired-directory-misses-losses-below-it.sh`, `linked-scan-is-listed-too-soon.sh`).

**Cause.** A count ended every rule of which it could count some names. A firing spoke for the whole tree whatever had caused it, although only direct members are watched. The wait at a link knew only file rules.

**Fix.** A count ends a rule only if it counts all of that rule's names there. A count from `weir expect` ends no wait in a subfolder. Under `"exit"`, waits in subfolders go by the step's state until the next night. A link whose name has a directory rule is followed once its task has succeeded.

**Cost.** Under a file rule `scan/*` and a count of `*.vis`, a reader that the directory rule does not list waits for the whole step.

**After the fix.** Independent testing of the fix (`link-to-a-fired-scan-waits-for-its-maker.sh`) showed that an all-night task's link to a fired scan could not be followed. A link that leads to another of the reader's ruled directories is now followed at once, since that directory's rule is awaited.

**Open** for subfolders under `after`, which `open firing` shows. A repeat that removed a name there was made to hold the directory. That was undone, since it [hung plain tasks](task-waits-for-its-own-hold.md) and [outlasted a reset](failed-repeats-hold-outlasts-a-reset.md).

**Test.** `firing subfolders`.
