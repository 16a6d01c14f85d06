# `tar -g` misses a file that was renamed into place

**How it showed.** A file was written before one `tar -g`, and renamed over `d/a` after it. The next `tar -g` gave 0 and left `d/a` out, so a restore has the old bytes.
On a disk it is in the archive, and so is a file that is renamed to a new name in the mount. A tester of ordinary programs found it.

**Cause.** `tar` takes a name that it knows only if its `mtime` or `ctime` is new. A rename in the mount did not change `ctime`.

**Fix.** The shard sets the `ctime` of a renamed file, link or pipe, from edition 5 of its log on. A folder's is left, since an old folder's `mtime` is worked out from it.

**Test.** `names renames::an_incremental_tar_has_a_file_that_was_renamed_into_place`.
