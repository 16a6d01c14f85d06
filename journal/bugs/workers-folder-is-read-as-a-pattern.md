# A worker's current folder was read as a pattern

In `M31[OIII]`, `--each '*.vis'` ran for no file, with status 0.

**Found by** an audit of the known issues. Reproducers: `workers-folder-is-read-as-a-pattern`.

**Cause.** The folder was joined to what was typed, and the whole was parsed.

**Fix.** The names that were not typed are escaped, also for `--will-read`.

**Test.** `keeping workers::the_folder_that_a_worker_starts_in_is_no_pattern`.
