# A deleted folder pushed aside the file or link that had replaced it

**How it showed.** With over 2,048 files owed, the archive ended with the old folder in place and its successor in `.weir-replaced`. `weir wait --saved` gave 0.

**Cause.** A file has its parent's number, which is less than the folder's. So it was listed, and saved, before the debts that it had to wait for.

**Fix.** Before a deleted name pushes a file or link aside, the saver asks whether the mount has one there. If so, the deleted file is saved in `.weir-replaced` itself.

**Tests.** `saving folders::a_file_or_link_that_replaces_a_folder_stays_however_much_is_owed`.
