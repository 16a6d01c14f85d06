# A shard that forgot a file that had passed through it had the bytes deleted

**How it showed.** In the simulator, after an accepted loss in one shard. A file had been renamed into that shard and on into a third. Its name stayed, and both copies went.

**Cause.** The shard that made the file asked the re-formed one about it, heard that it was absent, and dropped its forward. It then told the holders to discard their copies, though the third shard listed them.

**Fix.** A re-formed shard calls no file absent until the *trails* are mended. Its leader goes through every file that has ever changed shards, and asks all shards about each. A trail of forwards that does not lead to the file is given the missing one.
It acts only on answers that are the same twice, and each change counts only if its shard's entry or forward is still the same.

**Tests.** The simulator's `a_file_keeps_its_bytes_though_a_shard_that_it_passed_through_has_forgotten_it`, and those in `weir-core`'s `shard/mending.rs`.

**Cost.** After a re-forming, two questions to each shard for every 4,096 such files. Forwards to that shard stay until then.
