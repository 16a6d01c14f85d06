# After an accepted loss, folders kept old paths or lay inside each other

**Found by** independent testing of the catalog. Reproducer: `accepted-loss-frees-an-archived-scan`, `accepted-loss-puts-folders-inside-each-other`.

**How it showed.** A scan that had been renamed to `archive` was freed by the `keep` rule of its old path. After two other moves, two folders and their old files vanished, while status was healthy.

**Cause.** A folder's name is in its parent's shard, and its path in its own. The mending never compared the two, and looked only for folders that nothing names.

**Fix.** It now builds the whole tree (core `shard/mending/folders.rs`). It breaks each ring at a name in a shard that went back, adopts an orphan only outside its own subtree, and walks each folder whose path is wrong. A shard's leader frees and fires nothing until its mending has ended. Each run costs two queries for each folder that has subfolders or links.

**Test.** `disks one_shard::a_folder_whose_shard_has_lost_its_rename_is_not_freed_by_its_old_path` and `folders_that_end_up_inside_each_other_are_named_again`.
