# After an accepted loss, most moved files lost every copy

**Found by** the project's own suite; independent testing of the catalog found the cause. Reproducer: `accepted-loss-discards-most-moved-files`.

**How it showed.** Old files were moved to other folders in the lost time, and their old folders removed. After `weir up --accept-loss` they came back as `weir-recovered-…`, but nine of ten gave `EIO`. It had first looked like a race in the search for strays.

**Cause.** One command took back many entries, and a transfer's id is its command's version. The top's shard ran the first, and gave the others the first's remembered answer. Their source then forwarded their holders to a shard that had never had them, and those discarded the bytes.

**Fix.** The mender takes back one entry in each command. Raising the version inside the command would have changed how old logs replay.

**Test.** `disks lost::every_old_file_keeps_one_name_though_some_shards_lose_its_move`, unchanged, and no longer ignored.
