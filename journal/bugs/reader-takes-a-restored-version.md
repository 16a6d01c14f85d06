# A reader took the version that a clean retry had restored

Tuesday's task failed while it rewrote Monday's file. A reader with `--wait-for-retries` waited. When the retry began, the reader got Monday's bytes, with status 0. A listed reader that began before the retry's first write got them too.

**Cause.** The restore makes the older version current for everyone, and nothing told it from the retry's result.

**Options.** Leaving inputs failed would deny a clean start to every step that edits in place. Having the waiter remember the older version misses a reader that starts just after the restore, as happens when all retries are started at once.

**Fix.** The entry that restores a version marks it with the retry. Listed readers of other steps, and those that wait for retries, wait in `open` until it is replaced or that task has succeeded. A mark from before `weir reset` means nothing, and `weir salvage --restore` sets none.

**Tests.** `retries going_back::clean::a_listed_reader_of_a_restored_input_gets_what_the_retry_leaves`, and the two `a_restored_input_*`.

**Cost.** Such a reader asks the root group at each `open` of a marked file. `stat` and `weir wait` still answer for the older version, which is committed.
