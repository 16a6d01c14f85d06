# `weir down --discard` gave "Directory not empty" on a shared disk

**How it showed.** A local cluster's folder, and so each `data_dir`, was on bindfs, which stands in for NFS. Every server that had a segment said that it could not empty its `data_dir`, in six runs of six.
The command sometimes gave 1 too. 0.8.0 does the same. No file was lost or came back.

**Cause.** There, deleting an open file only renames it to `.fuse_hidden…` or `.nfs…`, and its folder cannot be removed. A server deletes its files while it still has its segments open.
The command deletes them again once the server has ended, but the hidden names go a moment after that, so it failed only sometimes.

**Fix.** A folder that cannot go for this reason is renamed to `spill.weir-discarded` or `catalog.weir-discarded` before the `data_dir` is synced. Nothing reads it, and the next discard or start removes it.

Closing the segments first would not mend the command's race, nor the discard of a server that has just been killed.
Ignoring the error would leave `spill/` in place for a server that is still ending, whose writeback could put a new index there.

**Tests.** `disks shared::a_discard_succeeds_where_deleting_an_open_file_only_hides_it`, in which a preloaded library hides files as NFS does. A real NFS mount has not been tried.
