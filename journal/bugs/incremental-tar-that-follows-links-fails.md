# `tar -h -g` fails on a folder that is still being filled

**Open.** A listed reader's `tar -h -g SNAP` gets `EIO` where it should wait for the folder's writer. A review of [the fix for `tar -C`](tar-with-a-folder-option-waits-for-the-whole-step.md) found it, and 0.6.0 is right.

**Cause,** from the code. The open of a folder that is to be packed is told from that of `-C` by `O_NOFOLLOW`, which `-h` leaves out. That fix stays, since `-C` is common and waited for the whole step.

**To avoid it,** `ls` the folder first.

**Test.** `answers listings::an_incremental_tar_that_follows_links_waits_for_a_folder_of_inputs`, which is expected to fail.
