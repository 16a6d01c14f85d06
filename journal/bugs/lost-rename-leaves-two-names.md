# A rename that half of the catalog has lost leaves two names

**Open.**

**How it showed.** Simulator seed 77016089: after a re-forming, a file had no holders in the shard that it had been renamed into, though a copy existed.

**Cause.** The source's shard went on from a log without the rename, and the target's had it. Both list the generation, and holders claim it only at the source.
The new name is then counted as lost. Deleting the new one can free the bytes of both.

**So far.** A log that lacks the rename now goes on only after `weir up --accept-loss`, and the seed's night passes. [Deleting the old name](forgotten-rename-deletes-the-bytes.md) no longer
frees the bytes, and makes the new one readable. That attempt does not remove the old name by itself. Nor does it cover [a file that had moved between shards before](forgotten-stopover-deletes-the-bytes.md).

**Left to try.** The target's leader could ask where each holderless generation of another shard is, and drop its own name if the source has it outside any open
transfer. The answer must be tied to both entries' versions: while an ordinary transfer is open both shards list the file too, and dropping the name then would lose it.

**Test.** The simulator's `a_rename_that_half_of_the_catalog_has_lost_leaves_one_name`, which is expected to fail.
