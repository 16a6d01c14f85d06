# A rename that half of the catalog had lost left two names

**How it showed.** Simulator seed 77016089: after a re-forming, a file had no holders in the shard that it had been renamed into, though a copy existed.

**Cause.** The source's shard went on from a log without the rename, and the target's had it. Both listed the generation, and holders claimed it only at the source, so the new name counted as lost.

**Fix.** [Mending the trails](forgotten-stopover-deletes-the-bytes.md) finds a file that two shards list outside any open transfer. A re-formed shard gives up its name and keeps a forward, and the holders are told to ask again.
A shard that has lost nothing keeps its name. Between two re-formed ones, a committed file goes before a failed one, and then the one that did not make it.
Folders and links are compared by their inodes, and the name with the later version stays.

Between two re-formed shards, a name at first stayed if it also kept an earlier version, so a file that had committed under its new name counted as lost. Now a name goes if the other has all its generations, or has committed the one that has failed here.

**Tests.** The simulator's `a_rename_that_half_of_the_catalog_has_lost_leaves_one_name`, `so_it_does_to_a_file_that_is_being_written_again` and `so_it_does_to_a_folder`, and `of_two_names_only_one_that_can_be_spared_goes` in `weir-core`.

**Limits.** Both names show for the few seconds that mending takes. A failed file's name stays if it keeps a generation that the other name lacks, since either may be the one that is behind. Their common generation is then readable under one of them only.
