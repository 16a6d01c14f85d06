# A folder's time was when a node first looked at it

With `cal: raw`, `make` on another node found last night's `cal` newer than tonight's `raw`, and left last night's image with status 0. `ls -t` named the wrong scan, and times from `tar x` or `cp -a` did not hold. A tester of ordinary programs found it.

**Cause.** No log held the time. Each view noted when it saw a name come or go, and its first snapshot counted too.

**Fix.** Each request carries its node's time, and the folder's own shard keeps that of the last name made, removed or renamed. A time that a program sets is logged in the same shard, so no clocks are compared.
Each change gives a later time than the last, even from a node whose clock is behind.

**Test.** `tasks folder_times::*`.

**Cost.** Log format 8: 9 bytes for each request, and about 30 for each folder. Setting a folder's time takes one more log entry and a round trip. `stat` of a folder takes a round trip if the node's own changes there have not come back to it yet.

**Limits.** A folder from an earlier format shows the latest time of a change to any of its entries, until its next change. A review found that with the time of its `mkdir`, `make` kept a stale index after an upgrade: `commands upgrade::a_folder_from_an_earlier_format_is_no_older_than_its_last_name`. `weir restore` and a catalog that forgets freed names may remove a name without moving the time.
