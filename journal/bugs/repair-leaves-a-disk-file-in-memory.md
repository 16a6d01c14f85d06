# A repair left a saved file in memory

**How it showed.** In the outside check, a synced file was lost in a crash of all nodes, after three had been wiped in turn. The checker then showed it with two, on 0.4.0 as well.
A failed file's saved remains were lost in the same way.

**Cause.** A repaired copy waited a fresh minute for the disk, whatever the lost copy had. Nobody is left to say what that was.

**Fix.** Every copy that a repair or a move brings goes to disk at once, within the allowance, and so do a failed file's remains. It is listed as soon as it is whole, and its node counts it in `under_replicated` until the disk has had it.
The catalog can count a copy that came after its node answered, so `weir status` asks the nodes again before it says 0.

A copy that does not fit remembers that the file has been on a disk, as does one whose twin alone was saved. A repair from it goes beyond the allowance. So only a file's last copy on a disk ever does.

| Turned down | Why |
|---|---|
| List a copy only once it is on disk | If its source died meanwhile, readers would be told that the file is lost. A slow disk would hold the repairs up |
| Save it only if its source is on disk | The lost copy may have been the saved one. And a young file could start its minute again with each repair |

**Tests.** `copies on_disk::a_saved_file_whose_holders_are_wiped_in_turn_survives_a_crash`, and the three after it.

**Cost.** A repair writes young files to disk that might have been freed first, and the cluster is healthy only when it has. It asks its source one more question. A healthy `weir status` asks each node twice. Protocol 7.
