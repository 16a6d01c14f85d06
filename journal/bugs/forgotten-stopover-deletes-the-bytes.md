# A shard that forgets a file that passed through it has the bytes deleted

**Open.** It needs a shard that has lost commits, as after `weir up --accept-loss`, and a file that was renamed into that shard and on into a third. The name stays, and the file is lost.
To avoid it, copy such files out as soon as the cluster is up.

**Cause.** The shard that made the file asks the re-formed one about it, hears that it is absent, and drops its forward. It then tells the holders to discard their copies, though the third shard lists them.

**So far.** [Holders ask every shard](forgotten-rename-deletes-the-bytes.md), but only about a copy that a re-formed shard has judged, and they forget that when they restart.
Two fixes were weighed and not built. If a re-formed shard never calls a file absent, forwards to it pile up for good. If holders ask every shard before any discard, a node that returns with many stale copies multiplies its audits by the number of shards.

**Left to try.** Before a shard drops a forward on the word of a re-formed one, it could ask all the others, and point the forward at any that has the file.

**Test.** The simulator's `a_file_keeps_its_bytes_though_a_shard_that_it_passed_through_has_forgotten_it`, which is expected to fail.
