# A folder that a retry makes afresh fires empty

**Found by** a review of a fix: `retrys-new-folder-fires-empty`.

**How it shows.** If a retry removes a whole `after` directory and makes it again while its flag is committed elsewhere, the new one fires empty.

**Cause.** [The hold for a failed member](taking-a-failed-member-away-erases-its-failure.md) goes with its directory.

**Open.** No fix has been tried. A directory that a task makes after its flag could be held for that task.

**Test.** `open firing::a_folder_that_a_retry_makes_afresh_does_not_fire_empty`, which is marked as known to fail.
