# A crash of every node took both versions of a store

**Found by** independent testing of stores, before their release.

**How it showed.** A store was on disk. A task added a file to it, or removed it and made it again. All servers were killed three seconds later, and the store was lost, with its last version. So was an input on disk that was kept `until` a store.

**Cause.** Only a file that replaces another under its name, or that `until` names, went to disk before its commit. A store's commit drops a version and frees inputs by itself.

**Fix.** Before a task seals its stores, it asks whether the largest file of a last version, or such an input, is on a disk. If so, all its files go there as by `fsync`.

**Cost.** A lookup and a question to each holder, for each version after the first. A task that has only locked a store for writing syncs its other outputs too.

**A full spill.** At first, files that `--spill` had no room for stayed in memory, and both versions could still be lost. A version that replaces one on disk now goes beyond `--spill`, as a file does that replaces another, since the old one is about to give its room back. For a freed input the limit holds, as it does for files.

**Several tasks.** Of a store that several tasks filled, only the files of those that had opened an input went to disk before it was freed. Now the shard's leader asks, before any store frees an input under `until`, whether that is on a disk. If so, all the store's files go there first.

**Tests.** In `stores faults`: `a_crash_of_every_node_leaves_what_has_replaced_a_version_or_an_input_on_disk`, `a_crash_of_every_node_leaves_a_store_that_has_freed_an_input_which_a_writer_never_opened` and `a_version_replaces_one_on_disk_only_from_a_disk_though_the_spill_has_no_room`.
