# One failed spill stopped saving for good

**How it showed.** 90 s after the disk had recovered, nothing went to it.

**Cause.** The disk was tried again only when a writer stalled.

**Fix.** The writeback thread writes one page every few seconds until that works.

**Tests.** `copies on_disk::a_disk_that_refused_a_spill_is_used_again`.
