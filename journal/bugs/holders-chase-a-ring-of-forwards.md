# Holders chased a file round a ring of forwards

**How it showed.** Found by reading, and shown in the simulator. A file was renamed to another shard and back, and an accepted loss undid its return. Its holders then asked the two shards in turn, without a pause and for ever.

**Cause.** Each shard had a forward to the other, and audits followed forwards with no limit.

**Fix.** After twice as many forwards as there are shards, a holder waits half a second and begins again.

**Test.** The simulator's `holders_do_not_chase_a_file_whose_return_was_forgotten`.

**Cost.** The two forwards and the copies stay, though the file has no name.
