# A growing file had no size for 5 s after its move to another shard

**Found by** independent testing of the catalog.

**How it showed.** `weir ls` gave it 0 bytes, and `ls -l` on another node waited about 5 s.

**Cause.** Only a shard's leader knows sizes. A home reports one when it changes, and otherwise every 5 s.

**Fix.** The old shard tells the home that the file has moved, and the home reports its size again.

**Cost.** One message and one audit for each such rename.

**Test.** `weir-sim scenarios::nameless::a_growing_file_takes_its_size_to_another_shard`.
