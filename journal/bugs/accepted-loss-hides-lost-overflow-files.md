# An accepted loss hides lost files of the overflow

**Found by** independent testing of copies and the overflow: `accepted-loss-hides-lost-overflow-files`.

**How it shows.** After `weir up --accept-loss`, a version that has since been swept from the overflow is shown as committed, and `weir wait` gives 0 for it, though reads give `EIO`.

**Cause**, from reading the code. `after_a_loss` strikes all holders, and leaves `stowed` as it is.

**Open.** [A fix](lost-overflow-file-counts-as-healthy.md) has status find such a file and say that the cluster is not healthy. `weir ls`, `weir wait` and the count of lost files still do not know of it.

**Test.** `open copies::a_version_that_was_swept_from_the_overflow_is_lost_after_an_accepted_loss`, which is marked as known to fail.
