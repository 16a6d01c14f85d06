# `weir salvage --force` wrote outside its destination

**How it showed.** A link that an earlier salvage had left was followed, and an archive's file was replaced.

**Cause.** Folders were made with `create_dir_all`, which accepts a link to one.

**Fix.** A link below DEST is replaced by the folder. One in the place of the top folder is refused.

**Test.** `commands`: `salvage_follows_no_link_out_of_its_destination`.

**The same kind.** A file's copy took the place of a link that was given as `DEST`, as `/dev/stdout` is. That is refused: `salvage_replaces_no_link_that_it_is_given`.
