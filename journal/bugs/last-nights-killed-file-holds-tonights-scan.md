# Last night's killed file held tonight's scan

**Found by** independent testing of the fixes: `last-nights-killed-file-holds-tonights-scan`.

**How it showed.** A recorder was killed in an `after` directory, which was then emptied. After `weir reset`, every later night's listing gave `EIO`.

**Cause.** The [hold for a failed member](taking-a-failed-member-away-erases-its-failure.md) had no night.

**Fix.** An earlier night's hold ends when a writer or a reader finds the directory empty, and its flag not committed. Ending it at any reset was turned down, since an old flag would then fire the directory short.

**Cost.** A hold for a program outside `weir run` has no date of its own, and goes by the directory's.

**Test.** `firing nights::a_failure_holds_no_directory_that_has_been_cleared_for_the_next_night`.
