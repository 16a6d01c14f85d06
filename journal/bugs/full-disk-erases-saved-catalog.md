# A failed write erased the catalog's log

**How it showed.** Another program filled the disk, or a compaction met `EMFILE` (`short-of-descriptors-erases-catalog`). After the next start, the files that `weir down` had saved were gone.

**Cause.** The writer deleted the file so that it could acknowledge from memory. Nodes that share a disk all did so at once.

**Fix.** The file stays. Nothing is acknowledged until a retry has written it, into a new file or, on a full disk, in place. A failed compaction is skipped, and a damaged log is renamed. The log reserves 8 MiB past its end with `fallocate`: a reserve in a file of its own would go to the program that is filling the disk.

**Tests.** `disks full::`, and four in `weir-node`'s `log::tests`. The fault test `full_disk::` no longer expects progress while most logs are full.

**Cost.** 8 MiB of disk a node. Once most voters have used that up, changes wait, deletes included.
