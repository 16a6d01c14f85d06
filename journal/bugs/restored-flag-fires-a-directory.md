# A clean retry's restored flag fired tonight's directory

A task failed while it rewrote an `after` flag. Its clean retry put last night's flag back, which fired the half-written scan. The imager gave 0, and the retry got `EPERM`.

**Found** by a review of the design, and by independent testing of old bugs by new routes (`restored-flag-fires-a-directory.sh`, `clean-retry-fires-half-a-directory.sh`).

**Cause.** `open`, `stat` and `weir wait` knew that a restored version is an older one. The shard's leader and the waits under `after` asked only whether it was committed.

**Fix.** `Roster::retry_awaited_for` says when a version is restored for tonight. The leader never fires on such a flag. A waiter counts it once the retry has succeeded without writing it again, and then proposes the firing itself, as for a link.

**Test.** `firing flags::a_flag_that_is_restored_for_a_clean_retry_fires_nothing`.
