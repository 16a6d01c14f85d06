# After an accepted loss, a moved file gets a name back but has no copy

**How it shows.** Sixty files are backed up on seven nodes, and then moved to other folders. Half of their old folders are removed. Six disks are put back from the backup.
After `weir up --accept-loss`, [each file has a name](renamed-file-vanishes-after-an-accepted-loss.md), but one `weir-recovered-…` file gives `EIO`, and status lists it as lost. It is older than every backup.
That happened in one of two runs of the suite, and in three of the first seven runs beside the suite. Before files were taken back, about a third of them vanished with no error.

**Cause.** It is not known. In all four failures the file's old folder had gone, so it went to the top of the mount. In the one that was examined, its writer's node had memory in use for 59 files.
So the holders probably discard it as a stray. Look at `seek_strays` (core `client/copies.rs`), and at what the source answers to an audit while `take_back` (core `shard/recovered.rs`) has its transfer open.

**Open.** Copy the nodes' data folders before accepting a loss, and give files that cannot be replaced a `save_to`.

**Test.** `disks lost::every_old_file_keeps_one_name_though_some_shards_lose_its_move`, unchanged. It does not fail every time, so it is ignored rather than expected to fail. Run it with `--run-ignored all`.
