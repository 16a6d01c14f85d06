# `weir wait --saved` takes last night's copy of a result that never came

**Found by** a tester of real programs, by reading, and shown while [the case of idle workers](wait-saved-takes-last-nights-copy.md) was being fixed.

**How it shows.** Tonight's step ends without one of its images, and the image's folder has lost some name. The wait gives 0 for last night's copy. A step with neither `tasks` nor workers passes for ended between two of its tasks.

**Cause.** The catalog keeps nothing of a name that has been saved and deleted, so the wait cannot tell it from one that never came.

Independent testing of the operator's tools found a second route, `wait-saved-ignores-a-directorys-writer`: the wait asked only file rules which step may still bring a store.

**Fix.** From level 12, the roster has the time of the cluster's founding and of each reset. A deleted name's copy counts only if it was put in place since then. After a reset its modification time must be as new, since last night's file may have been saved late.
If the two times disagree, the wait gives 1. A folder is as new as its newest file. The writer in a directory's rule counts too.

**Cost.** After a reset, a wait gives 1 for a file that has been deleted and had been given an old time, as by `cp -p`. So it does if the archive's clock is behind by more than the night's length so far.

**Limit.** Without a reset, the cluster's last version of a name is tonight's.

**After an upgrade.** A cluster that 0.10.0 founded has no such time, so its rise to level 12 counts as one. Until the next reset, a wait therefore gives 1 for a file that was saved before the rise and has been deleted.
At first it waited for that file for ever (`upgrade-hangs-a-wait-for-a-deleted-result`), which `a_wait_for_a_result_that_was_deleted_before_an_upgrade_ends` covers.

**Tests.** `saving proofs::last_nights_copy_does_not_stand_for_a_result_that_never_came`, `last_nights_result_is_not_tonights_for_being_saved_late` and `a_directorys_writer_may_still_bring_its_store`.

`an_earlier_nights_copy_is_not_taken_for_tonights_after_an_upgrade` covers the rise.
