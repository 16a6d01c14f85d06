# An accepted loss hides lost files of the overflow

**Found by** independent testing of copies and the overflow: `accepted-loss-hides-lost-overflow-files`.

**How it shows.** After `weir up --accept-loss`, a version that has since been swept from the overflow is shown as committed and healthy, though it gives `EIO`.

**Cause**, from reading the code. `after_a_loss` strikes all holders, and leaves `stowed` as it is.

**Open.** No fix has been tried.

**Test.** `open copies::a_version_that_was_swept_from_the_overflow_is_lost_after_an_accepted_loss`, which is marked as known to fail.
