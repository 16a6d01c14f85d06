# inotify misses changes on its own node

**Found by** independent testing of the library and the mount: `inotify-misses-changes-on-its-own-node`.

**How it shows.** An inotify watch on a file hears nothing of an append, and one on a folder misses most files that several threads create.

**Cause**, from reading the code. A watch on a file stays on one FUSE inode, and writers get others. In a crowd a file is made in an OPEN, for which the kernel sends no `IN_CREATE`.

**Open.** No fix was built. A server cannot raise an event, so the writer would need the watcher's FUSE inode, [which readers have too](open-file-is-said-to-be-deleted.md). Poll with `stat`, or use `weir wait`.

**Test.** `open calls::a_watch_on_a_file_hears_of_an_append_on_its_node`, which is marked as known to fail.
