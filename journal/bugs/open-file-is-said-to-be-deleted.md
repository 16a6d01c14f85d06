# An open file is said to be deleted

**Found by** independent testing of the library and the mount: `open-file-is-said-to-be-deleted`.

**How it shows.** After a look by name at a file that is open read-write, `/proc` adds " (deleted)" to its descriptor's path.

**Cause.** The lookup gives another FUSE inode. In Linux, `fuse_dentry_revalidate` then drops the name that the open file has, and `d_path` adds the word to any name that has been dropped.

**Open.** No fix is possible while a file has several FUSE inodes: the kernel keeps one for each name, and reading that link sends no request.
With one for all, readers would have the writer's pages and size, and so its uncommitted bytes. To give a task's own looks its open one would mend only this test, since any other task's look does the same.

**Test.** `open calls::the_path_of_an_open_file_outlasts_a_look_at_it`, which is marked as known to fail.
