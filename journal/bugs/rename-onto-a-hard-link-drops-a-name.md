# A rename onto a hard link drops a name

**Found by** independent testing of the clients: `rename-onto-a-hard-link-drops-a-name`.

**How it showed.** No rules, no fault. One task runs `echo x >a; ln a b`. Another calls `rename("a", "b")`, which gives 0. `a` is then gone. On a disk that call does nothing, and both names stay.
No bytes are lost, so this is a small one. It is not among the manual's differences.

**The promise.** K9: otherwise the mount behaves like a disk. K4.

**The cause** (from reading). The two names have different inodes, so the kernel does not stop the call, and `rename` (`weir-mount/src/calls/names/rename.rs:32`) does not ask whether what it replaces is the source's twin.

**Fix.** A rename onto a twin does nothing, unless that twin has failed, has been freed or is back for a retry.

**Cost.** `mv a b` now gives 0 and leaves both names. On a disk it sees one inode, and complains.

**Test.** `calls hard_links::a_rename_onto_a_hard_link_keeps_both_names`.
