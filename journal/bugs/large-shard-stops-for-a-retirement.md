# A shard with millions of files stops for a retirement, and can outgrow its snapshot

**Found by** [measuring the packed catalog](../packed-catalog.md), and by [a review](../review.md).

**Cause.** A retirement rewrites every file that it hits in one step, which took over 2 s for a million. A snapshot is one message, of at most 1 GiB.

**Open.** Not tried. Both would have to be done in pieces, which changes the log.

**No test.** It needs millions of files in one shard.
