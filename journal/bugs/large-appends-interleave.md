# Large appends were shuffled together

Records of 3 MiB from two steps were mixed.

**Cause.** The kernel cuts a write into pieces, and holds only its own node id's lock across them.

**Fix.** All write-only handles that append to a file share one id, through its generations.

**Test.** `handles appends::large_appends_by_two_steps_stay_whole`.

Read-write handles of different steps still have different ids, or an idle one would read uncommitted bytes.
