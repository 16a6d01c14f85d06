# A crash of every node just after a freeing takes both input and output

**Found by** independent testing of freeing: `power-cut-after-a-freeing-takes-both`.

**How it showed.** An input had been synced. Its reader committed an output, and the input was freed. All servers were killed ten seconds later, and neither file was left.

**Cause.** A freeing drops the input's copies on disk at once, and an output goes to disk only after a minute.

**Open.** One fix was tried, and undone. Before a commit, the node asked the holders whether any input under `keep` that the file's tasks had opened was on a disk. If one might be, that file and those tasks' later ones committed as if synced.
The case then passed, but five tests in `memory retention` failed. In two, nights that must leave the disks alone wrote 55 and 223 MB there, probably because a holder that is slow to answer, or has just freed its copy, counts as having it on disk.
In three, over 1 MiB stayed in use after the inputs had gone, probably the room that the small outputs took on disk.

A second try should count only a holder's yes, or have the catalog record which files were synced. To keep such an input for another minute was turned down, since a cluster that spills is the one that needs the room.

**Test.** `open steps::a_crash_of_every_node_leaves_an_input_that_was_on_disk_or_its_output`, which is marked.
