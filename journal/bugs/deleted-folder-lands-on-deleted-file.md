# A deleted folder took the place of the deleted file that followed it

**How it showed.** A folder was replaced by a file, and that was deleted too, before either was saved. The archive had the folder in place and the file in `.weir-replaced`. Found by a review of the saver.

**Cause.** Debts go by their directory's number. The file had its parent's, which is less than the folder's. The mount had neither name, so a look at it could not tell which came last.

**Fix.** Before a folder leaves a saved name, its parent takes a new number as its *floor*. A file or link that comes later is ranked by that, so the order holds however far behind saving is.

**Tests.** `saving successors::of_a_deleted_folder_and_a_deleted_file_the_later_is_in_place` and `so_it_is_after_any_turns_of_folders_files_and_links`.

**Cost.** Removing or renaming a saved folder takes two more log entries, and saving a link one more question.
