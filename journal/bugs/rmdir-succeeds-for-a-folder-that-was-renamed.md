# Two nodes both removed one folder, or one removed what another had renamed

**How it showed.** `rmdir a` raced with `rmdir a` or `mv a b` on another node. Both got 0, and `b` was gone. Found by the outside check.

**Cause.** A folder and its name may be in two shards. `rmdir` dropped the folder that its view showed, whatever its name was by then.

**Fix.** Whoever removes, moves or replaces a folder first takes a lock on it, and then looks at the name again in the log.

**Test.** `names renames::as_root::a_folder_is_removed_once_and_not_after_its_rename`.

**Cost.** Two more log entries and a question for each `rmdir` and each rename of a folder. If a node dies in one, others wait for that folder until it is retired.
