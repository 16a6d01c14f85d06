# Clearing a folder just after its rename saved few of its files

**How it showed.** 44 of 1,000 were saved, and every status was 0.

**Cause.** Subfolders go by their old paths until the rename's walk reaches them.

**Fix.** `weir rm` first ends the renames that are half done.

**Tests.** `saving names::a_folder_that_is_removed_during_its_rename_is_saved`.
