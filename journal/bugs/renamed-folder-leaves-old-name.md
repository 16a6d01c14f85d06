# A renamed folder left its old name in the archive

**How it showed.** Files whose commit was on its way, and folders with drafts, stayed there.

**Cause.** The names to withdraw were listed before the rename, and drafts were kept beside their destinations.

**Fix.** They are listed after it, and drafts are in the work folder.

**Tests.** `saving names::a_folder_that_its_writer_renames_at_once_leaves_nothing_under_the_old_name`.
