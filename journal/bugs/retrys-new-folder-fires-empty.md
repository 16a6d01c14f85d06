# A folder that a retry makes afresh fires empty

**Found by** a review of a fix: `retrys-new-folder-fires-empty`.

**How it shows.** If a retry removes a whole `after` directory and makes it again while its flag is committed elsewhere, the new one fires empty.

**Cause.** [The hold for a failed member](taking-a-failed-member-away-erases-its-failure.md) goes with its directory.

**Fix.** A task's new `after` directory is held until that task has succeeded, if its flags are already committed, or if the task has taken away a directory there that a failure held.
The hold is logged with the `mkdir`, so no firing can come between. The task's node ends it after the success, since workers do not wait for a directory.

Holding every new directory was turned down: an ingest that runs all night would fire no scan.

**Cost.** Such a `mkdir` looks at the flags first. A scan that is made after its own flag fires only when its task ends. One logged field is new at level 12.

**Test.** `firing remade::a_folder_that_a_retry_makes_afresh_does_not_fire_empty`.
