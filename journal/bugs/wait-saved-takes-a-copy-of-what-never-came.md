# `weir wait --saved` takes last night's copy of a result that never came

**Found by** a tester of real programs, by reading, and shown while [the case of idle workers](wait-saved-takes-last-nights-copy.md) was being fixed.

**How it shows.** Tonight's step ends without one of its images, and the image's folder has lost some name. The wait gives 0 for last night's copy. A step with neither `tasks` nor workers passes for ended between two of its tasks.

**Cause.** The catalog keeps nothing of a name that has been saved and deleted, so the wait cannot tell it from one that never came.

**Open.** The copy would have to be newer than the step's last reset, or than the cluster, and the root group keeps neither time. No fix has been tried. To avoid it, run the wait before you delete the file, after a plain `weir wait`.

**Test.** `open saving::last_nights_copy_does_not_stand_for_a_result_that_never_came`, which is marked as known to fail.
