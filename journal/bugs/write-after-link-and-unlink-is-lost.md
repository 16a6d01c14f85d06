# A synced write after `link` and `unlink` was in no file

**How it showed.** A task opened a log to append, gave it a new name with `ln` and `rm`, and then wrote and synced. Every call gave 0, and the new name lacked the line. Found by independent testing of the client.

**Cause.** A hard link is a copy. The handle stayed with the original, and its first write took that for a deleted file, which is only scratch space.

**Fix.** The first write to a removed file that had another name gets `EPERM`, and fails its task.

**Tests.** `calls writes::a_write_after_link_and_unlink_fails_its_task`.

**Cost.** The write is refused even if the other name has since been removed too, unless the writer's own task did that. The log gives the same answer for a twin that has been removed as for one that has been appended to, and there the write would be lost.

**Reproducers.** `client/write-after-link-and-unlink-is-lost.sh`.

**Later finds, now fixed.** `write-to-a-file-with-no-names-gets-eperm` came of the first fix.

**Readers.** A reading handle on the removed name gave the old bytes after the new one had been changed. It now gets `ESTALE` once its task changes that twin, or once a lock finds the twin changed.
A first fix took a twin that had only been removed for a changed one, and independent testing showed that this ended a shell's loop (`lock-ends-a-loop-over-a-removed-hard-link`). Now [the shards are asked](lock-leaves-a-handle-on-an-old-version.md).
The test is `calls hard_links::a_handle_on_a_removed_name_misses_no_change_under_the_new_one`.

**Links that another node has made.** The log forgets a twin that has lost its name, so a handle on it missed its own task's write to the other, also after two such moves in a row. But twins have the same size, checksum and time.
So when a task begins to change a file, each of its handles on another file that was alike in all three gets `ESTALE`, if that one has lost its name and is not known to have had no twin.
The cost is a round trip for each such handle, and a needless `ESTALE` after another node's `cp -p a b; rm a`. The test is `calls hard_links::a_handle_misses_no_change_of_its_tasks_under_a_name_that_another_node_has_linked`.

**What is left.** A lock does not show such a handle another task's change, nor does its own write if the new name was touched or rewritten first. The holder would have to find the twin in any shard, and nothing that the log keeps leads there.
To leave behind every handle on a removed file at each lock ended shells' loops, as above. An exact fix needs a stored origin for each link, and there was no time for that.
`open handles::a_lock_shows_a_handle_a_change_under_a_name_that_another_node_has_linked` shows it, and is marked as known to fail.
