# A deleted folder takes the place of the deleted file that followed it

**How it shows.** A folder is replaced by a file, and that is deleted too, before either is saved. The archive has the folder in place and the file in `.weir-replaced`. No bytes are lost.

**Cause.** Debts go by their directory's number. The file has its parent's, which is less than the folder's. The mount has neither name, so a look at it cannot tell which came last.

**Open.** The versions that order a link and a file do not help, since the folder's debts are in another shard and know nothing of when it left its parent. No fix has been tried.
Run `weir wait --saved` before deleting the file.

**Test.** `saving successors::of_a_deleted_folder_and_a_deleted_file_the_later_is_in_place`, expected to fail.
