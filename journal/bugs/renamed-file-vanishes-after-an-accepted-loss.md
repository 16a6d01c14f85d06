# After an accepted loss, an old file that was renamed had neither name

**How it showed.** Sixty committed files were backed up on seven nodes with eight shards, and then moved to other folders. Six disks were put back from the backup. After `weir up --accept-loss`, twenty of the files had neither name,
though they were older than every backup. 0.9.0 does the same.

**Cause.** The target's shard went on from a log without the [rename](../renames-between-shards.md), and the source's had it. The source had dropped the entry and kept only a forward.
[Mending](lost-rename-leaves-two-names.md) chose among the shards that list a file, and here none did. That trail was the same as that of a file which arrived and was then deleted.
An old file also vanished if it was moved into a new folder, and the shard above that forgot the `mkdir`.

**Fix.**

- The source keeps a *receipt*: the entry, its old place, and the target's version at its arrival. It goes once the target knows nothing of the entry.
- A re-formed shard records the versions that it has leapt over. An arrival among those was forgotten, and any other missing entry was deleted.
- Mending has the source take back a forgotten entry that no shard lists. It gets its old name, or `weir-recovered-ID-NAME` at the top of the mount. Of several sources, the last does so.
- A folder that holds something and has no name is given one by the same rule.
- A holder keeps a stray copy while any shard has a forward for it. Before, the bytes could go before mending had begun.

Running the rename again at the target was the other way. The target may have lost the folder too, and a second run could replace a file that the first had not.

**Tests.** The simulator's `a_file_keeps_a_name_though_the_shard_that_it_went_to_has_forgotten_it`, and `tests/scenarios/nameless.rs`. On real servers, `every_old_file_keeps_one_name_though_some_shards_lose_its_move`, which shows that [one file can still lose its bytes](recovered-file-has-no-copy.md).

**Cost.** A second packed entry for as long as something that has changed shards exists. Each second, a leader asks about 1,024 of its receipts.

**Limits.** These are reasoned, and only the first has a test.

- A file that was written again in the lost time is listed as lost, since its old bytes were released.
- What was moved and then deleted or replaced in the lost time stays away if the source had heard of it, which usually takes a second. Otherwise its name comes back, as after any lost deletion.
- Renames by earlier releases left no receipt, and nor does that of a freed name which has been condensed.
- If a folder left its parent in the lost time, and the parent was then moved into it, each ends up inside the other.
