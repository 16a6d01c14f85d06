# A hard link gave a lock two holders, or did not know of another link

**How it showed.** After `ln` and `rm` of a locked file, a second task got its exclusive lock under the new name. Two links that two nodes made at once did not know each other, so one could be changed while the other kept the old bytes. Found by independent testing of the client.

**Cause.** A link is a copy with its own inode, and `link` did not look at locks. It joined only the twins that it had read before it copied.

**Fix.** `link` takes shared locks on its source, and gets `EPERM` if it cannot. Once it is logged, it joins all the twins that the log then has.

**Tests.** `calls small::a_file_with_an_exclusive_lock_cannot_be_linked` and `links_that_two_nodes_make_at_once_count_each_other`.

**Cost.** Four more log entries and a query for each link.

**Shared locks.** One under a removed name did not keep out an exclusive one under the new name. Now `unlink`, or a `rename` over it, gets `EPERM` while a file with another name is locked. So does a lock through a handle whose name has been removed here.
That costs four log entries for each removal of a hard link. Refusing the `link` instead was rejected: HDF5 locks whatever it reads, and a lock can be taken between `ln` and `rm`. The test is `calls hard_links::a_shared_lock_holds_under_a_new_hard_link`.

**Reproducers.** `client/hard-link-gives-a-lock-two-holders.sh` and `client/racing-links-do-not-know-each-other.sh`.

**A removal by another node.** A handle on that name still got a shared lock, since `lock` asked only whether this node had removed it. Independent testing showed that, as `remote-removal-lets-a-hard-link-escape-a-lock`.
Now a lock on a file with twins looks for its name once it is held and the views are fresh, and gets `EPERM` if only the other is left. That costs a query in that case alone.
The test is `calls hard_links::a_hard_link_that_another_node_has_removed_cannot_be_locked`.

A handle that is older than the link as well knows of no twin. That is part of [another bug](write-after-link-and-unlink-is-lost.md).
