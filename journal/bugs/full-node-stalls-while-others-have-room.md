# A full node stalls while others have room

**Found by** [measuring a night with a dead node](../overflow.md).

**How it shows.** With no overflow, a node that is full of its own files stalls its writers until some are freed. Behind a scan that cannot fire, that stopped a night for good with the nodes 51 to 67% full.

**Cause.** A file's home keeps its copy. Only second copies move to make room.

**Fix.** A home's committed files [move too](../admission-by-scan.md), in a cluster of more than three.

**Still open.** A growing file must fit on its home. An overflow ends that stall.

**Test.** `memory full::a_node_that_is_full_of_its_own_files_goes_on_while_others_have_room`.
