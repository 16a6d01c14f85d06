# After an accepted loss, an old file that was renamed has neither name

**How it shows.** Sixty committed files were backed up on seven nodes with eight shards, and then moved to other folders. Six disks were put back from the backup. After `weir up --accept-loss`, twenty of the files had neither name,
though they were older than every backup. 0.9.0 does the same.

**Cause.** The target's shard goes on from a log without the [rename](../renames-between-shards.md), and the source's has it. The source has dropped the entry and keeps only a forward, which holds a generation, a shard and a version.
[Mending](lost-rename-leaves-two-names.md) chooses among the shards that list a file, and here none does. That trail is the same as that of a file which arrived and was then deleted, so the file counts as absent.

**Open.** No rule on what the catalog keeps can mend it. A fix changes the log's format, and needs three things:

- A forward keeps the entry that left, with its old place. Folders and links leave no forward, and need one too.
- The target can tell a file that never came from one that it has deleted, for example by keeping the last transfer that it took from each shard. Otherwise deleted files come back.
- Mending lists the entry again before the re-formed shard calls it absent, with a rule for a name that has been taken since, or whose folder has gone.

Until then, put the right disks back if they exist, and give files that cannot be replaced a `save_to`.

**Test.** The simulator's `a_file_keeps_a_name_though_the_shard_that_it_went_to_has_forgotten_it`, which is expected to fail.
