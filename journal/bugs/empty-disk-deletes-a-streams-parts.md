# A start on an empty disk deletes a stream's parts

**Found by** independent testing of copies and the overflow: `empty-disk-deletes-a-streams-parts`.

**How it shows.** A node that starts once on an empty disk deletes a failed stream's parts in the overflow, and with its real disk back that file cannot be salvaged.
The stream had 60 MiB on nodes of 32 MiB, and its home was stopped while it grew.

**Cause**, from reading the code. The sweep ranks a stray part like any remains of a stream, so a shorter copy in the overflow makes it needless. It should ask the shard whether the generation has gone.

**Open.** No fix has been tried.

**No test.** The second holder must have fewer bytes than the home, and that was not forced.
