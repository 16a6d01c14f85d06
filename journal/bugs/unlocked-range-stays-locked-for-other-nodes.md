# An unlocked range stays locked for other nodes

**Found by** independent testing of the library and the mount: `unlocked-range-stays-locked-for-other-nodes`.

**How it shows.** The part of a record lock that has been unlocked stays locked for other nodes.

**Cause**, from reading the code. What is left of a lock keeps its whole claim in the catalog. It should claim the parts that are left, and then drop the whole.

**Open.** No fix has been tried.

**Test.** `open locks::an_unlocked_part_of_a_range_is_free_for_other_nodes`, which is marked as known to fail.
