# A holder with less of a failed file counted as its second copy

**How it showed.** A writer synced half of a file to one node, and all of it to another, and died. Both were listed and the cluster was healthy. The second was then lost, and half of the synced bytes with it.
The same happened if the best copy came back on a disk after two lesser ones were listed. Both were found by reading, and then reproduced.

**Cause.** The catalog counts a failed file's holders, and does not know how much each has.

**Fix.** A node that is about to be listed for a failed file looks for another holder with as much, and passes its copy on if there is none. It looks again when that holder leaves, and counts the file in `under_replicated` meanwhile.
So does a writer's node that fails a file while its second copy is being moved.

**Tests.** `copies remains::a_holder_with_less_of_a_failed_file_is_no_second_copy` and `synced_bytes_that_come_back_after_two_holders_are_listed_get_a_second_copy`.

**Cost.** A writer's node that comes back cannot tell which of its failed files' bytes were synced, so it sends them to another holder again. Protocol 7.
