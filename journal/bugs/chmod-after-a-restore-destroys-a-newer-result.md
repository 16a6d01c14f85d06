# After a restore from a backup, a `chmod` destroyed a newer saved result

**Found by** independent testing of the operator's tools: `chmod-after-a-restore-destroys-a-newer-result`.

**How it showed.** The archive had the only copy of a result that was newer than the backup. A `chmod -R` in the mount saved the old version over it, and set nothing aside.

**Cause.** The saver took a file for possibly outdated only if its entry had last changed before the start, and a `chmod` changes that.

**Fix.** A file whose last copy has a time from before the start counts too. Any other bytes in its place are set aside.

**Cost.** Saving such a file again reads the copy that it replaces. If it has been renamed over another result, that one's copy is set aside and not overwritten.

**Limit.** A file that had not been saved when the backup was taken is not known for old once it has been changed. The saver normally reaches it first.

**Test.** `saving keeping::so_does_a_change_of_the_mode_or_time_of_a_backups_file`.

**More routes.** Independent testing of the fix found `truncate-or-relink-after-a-restore-destroys-a-newer-result` and `rename-after-a-restore-destroys-a-newer-result`. An edit, a link or a task's rename makes a new generation, which has no record of a last copy.

From level 12, a generation that is not yet saved keeps the time of the version that it has replaced. A link or a rename has that time as its own. A copy that is dated after it, and before the start, is of no version that the file came from, and is set aside.
To set aside every copy from before a start would have doubled the archive at each plain restart. To hand the old copy's digest on would have let a freed file pass for it.

That costs 8 bytes for each generation, and one `stat` in the archive for such a file. `cp -p` of an older file over a result from before the start now sets that result aside.
An edit still overwrites a lost version whose program had dated it no later than the backup's, as any rewrite does.

`so_does_an_edit_of_a_backups_file_or_a_link_to_it` and `an_edit_after_a_plain_restart_sets_nothing_aside` cover it.

**A false confirmation.** Independent testing also found `idle-chmod-after-a-restore-confirms-a-mixed-store`. A `chmod` that changed nothing, `touch -a`, or a `touch` of a freed file ended the doubt about its copy without saving it, and the wait gave 0.
The wait now goes by the time of the file's last copy too. It costs one `stat` for a file with an old time in a folder from before the start. `a_change_that_saves_nothing_does_not_confirm_another_version` covers it.

**Still open.** Independent testing of those fixes found `sed-after-a-restore-destroys-a-newer-result`. A new file that is made from the backup's, and takes its name when that is free or by a rename after its own commit, has no tie to it. It overwrites the newer copy as any new result does.
The saver could tell only if the catalog knew the last copy at every path, or when each restored backup had been taken. There was no time for either. `a_new_file_that_is_made_from_a_backups_is_saved_over_the_newer_copy` shows what is left, and that a plain folder gives the same.
