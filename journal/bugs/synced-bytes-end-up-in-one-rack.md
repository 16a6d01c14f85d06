# A failed file's synced bytes ended up in one rack

**How it showed.** A holder was paused, replaced by a node of its own rack, and came back. When the third holder's rack was lost, the two counted as enough, and their rack's loss took the bytes. The check of the promises found it.

**Cause.** A failed generation's holders were only counted. Only committed ones were moved apart.

**Fix.** If no two of its holders are apart, it counts in `files_in_one_rack`, and a node that is apart fetches it.

**Test.** `faults racks::a_failed_files_synced_bytes_get_a_holder_in_another_rack`.

**Cost.** Such a file takes room on a third node, until it is deleted or written anew.
