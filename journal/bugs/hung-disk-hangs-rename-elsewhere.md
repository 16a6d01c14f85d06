# A hung disk held up a rename on another node

**How it showed.** `mv` over a saved file waited for ever, though the new file's second holder was sound.

**Cause.** The new file must be on a disk first, and its holders were asked in turn, with no limit.

**Fix.** The next holder is asked too after 2 s, and the first yes counts.

**Tests.** `disks hung::as_root::a_rename_over_a_saved_file_needs_only_one_holders_disk`.
