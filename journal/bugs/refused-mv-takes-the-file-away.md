# A `mv` that got `ENOSPC` had already taken the old name away

**How it showed.** On a full node, `mv a b || rm -f b` deleted the only version of a committed file. The `mv` of a folder waited for room for ever, under the kernel's locks. Found by independent testing of full nodes.

**Cause.** A rename into a rule that the file has yet to meet makes a copy. The move was logged before the copy began, and nothing took it back.

**Fix.** For a rename, a link or a folder's move, the copy is made first, with no name. Only a whole copy is logged. Each of them gives up after 10 s without room.

**Tests.** `order renames::a_rename_that_has_no_room_for_its_copy_leaves_both_names_as_they_were`.

**Cost.** The second copy begins only when the first is whole, and a rename that copies asks the catalog once more whether its source is still in place.

**Reproducers.** `stress/refused-mv-takes-the-file-away.py` and `stress/folder-mv-locks-a-full-node.py`.

**Later finds, now fixed.** `touch-during-a-copying-mv-is-undone` and `touch-during-a-folders-mv-is-undone`: the first fix kept the attributes from before the copy. `order renames::a_time_that_is_set_while_a_rename_copies_its_file_stays` guards that.
