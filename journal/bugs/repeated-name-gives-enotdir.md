# A missing folder was taken for the file of the same name

**How it showed.** A reader of `store/c/0/0` got `ENOTDIR` at once, and zarr returned its fill value.

**Cause.** LOOKUP compared its name with the last of the caller's path. `openat2` was not decoded at all.

**Fix.** Where the name may be a folder's, an `open` is shown a link and waits in READLINK, which suits both. Otherwise a repeated name is told apart by those before it. `openat2` is decoded.

**Test.** `a_folder_is_not_taken_for_the_file_that_has_its_name`.
