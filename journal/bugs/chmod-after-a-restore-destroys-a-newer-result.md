# After a restore from a backup, a `chmod` destroyed a newer saved result

**Found by** independent testing of the operator's tools: `chmod-after-a-restore-destroys-a-newer-result`.

**How it showed.** The archive had the only copy of a result that was newer than the backup. A `chmod -R` in the mount saved the old version over it, and set nothing aside.

**Cause.** The saver took a file for possibly outdated only if its entry had last changed before the start, and a `chmod` changes that.

**Fix.** A file whose last copy has a time from before the start counts too. Any other bytes in its place are set aside.

**Cost.** Saving such a file again reads the copy that it replaces. If it has been renamed over another result, that one's copy is set aside and not overwritten.

**Limit.** A file that had not been saved when the backup was taken is not known for old once it has been changed. The saver normally reaches it first.

**Test.** `saving keeping::so_does_a_change_of_the_mode_or_time_of_a_backups_file`.

**Still open.** Independent testing of the fix found `truncate-or-relink-after-a-restore-destroys-a-newer-result`: a `truncate` to the same size, or `ln`, `rm` and `ln` back, still saves the old bytes over the newer copy. Those probably drop the record of the last copy, by which the fix knows an old file.
No fix was tried. `saving keeping::so_does_a_cut_of_a_backups_file_to_its_own_size` marks it.
