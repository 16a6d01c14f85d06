# `tar -h -g` failed on a folder that was still being filled

**How it showed.** A listed reader's `tar -h -g SNAP` got `EIO` where it should wait for the folder's writer. A review of [the fix for `tar -C`](tar-with-a-folder-option-waits-for-the-whole-step.md) found it, and 0.6.0 is right.

**Cause.** The open of a folder that is to be packed was told from that of `-C` by `O_NOFOLLOW`, which `-h` leaves out.

**Fix.** With `-h`, and `-g` or `-G`, among tar's arguments, such an open waits unless its path is the value of a `-C` (mount `calls/caller/tar.rs`). A wrong reading gives a wait or an error, never a part.
Options in `TAR_OPTIONS` are not seen, and with those the listing still gets `EIO`.

**Test.** `readers listings::an_incremental_tar_that_follows_links_waits_for_a_folder_of_inputs`.
