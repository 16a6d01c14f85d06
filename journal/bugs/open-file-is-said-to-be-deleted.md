# An open file is said to be deleted

**Found by** independent testing of the library and the mount: `open-file-is-said-to-be-deleted`.

**How it shows.** After a look by name at a file that is open read-write, `/proc` adds " (deleted)" to its descriptor's path.

**Cause**, from reading the code. The lookup gives another FUSE inode, so the kernel drops the name that the open file has. No fix is in sight.

**Open.** No fix has been tried.

**Test.** `open calls::the_path_of_an_open_file_outlasts_a_look_at_it`, which is marked as known to fail.
