# An accepted loss hides lost files of the overflow

**Found by** independent testing of copies and the overflow: `accepted-loss-hides-lost-overflow-files`.

**How it showed.** After `weir up --accept-loss`, a version that has since been swept from the overflow is shown as committed, and `weir wait` gives 0 for it, though reads give `EIO`.

**Cause**, from reading the code. `after_a_loss` strikes all holders, and leaves `stowed` as it is.

**Fix.** A missing file is [logged as lost](lost-overflow-file-counts-as-healthy.md), and `weir up --accept-loss` has a server look for every listed file before it returns. Marking all as lost until they had been read back was rejected: with a large overflow that takes hours, and invites the operator to delete sound files.

**Cost.** One `stat` for each file there. The command waits up to a minute for them, and up to 5 s for a disk that is away. After that the servers' own rounds find the rest.

**Test.** `copies overflow::a_version_that_was_swept_is_lost_after_an_accepted_loss`.
