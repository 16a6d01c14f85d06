# Large appends were shuffled together

Records of 3 MiB from two steps were mixed.

**Cause.** The kernel cuts a write into pieces, and holds only its own node id's lock across them.

**Fix.** All write-only handles that append to a file share one id, through its generations.

**Test.** `handles appends::large_appends_by_two_steps_stay_whole`, and for what is left, `large_appends_through_read_write_handles_stay_whole`.

**Open.** Appends of more than 252 KiB through read-write handles of different steps can still be mixed, unless they take a lock. Those handles have different ids. One id for all was tried, and showed an idle one uncommitted bytes.
