# A start on empty disks empties the overflow

**How it shows.** A cluster with `--overflow` is started once while every node's own disk is missing. Within seconds the overflow is empty. Once the disks are put back, as the manual advises,
every file that had moved gives `EIO`. In the same way, two nodes that started without their disks deleted the parts of a 90 MB file that had been synced.

**Cause.** A sweep deletes what the catalog, or the node's own index, does not know. The folder was chosen by the cluster's secret and the node's number, which an empty catalog or disk shares with the missing one.

**Options.** Never deleting an unknown name needs a logged list of deletions, and leaks the parts of every crash. Giving each catalog and disk names of its own leaks only what a disk that is really lost has left.

**Fix.** The file that names the folder in use is named after the root group's lineage, so a catalog that is founded anew makes a new folder. A part's name began with a random number of its disk's.
A backup has the same number, so [the catalog now says](a-backup-sweeps-its-newer-disks-parts.md) when an earlier server's part goes.

**Tests.** `faults overflow::a_start_with_every_disk_missing_deletes_nothing_there`, and the store's `overflow::an_earlier_store_s_parts_go_only_when_asked`.
