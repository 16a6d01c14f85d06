# A repair leaves a saved file in memory

**How it showed.** In the outside check, a synced file was lost in a crash of all nodes, after three had been wiped in turn. The checker then showed it with two, on 0.4.0 as well.

**Cause.** By reading: a repaired copy waits a fresh minute for the disk, whatever its source had.

**Open.** If both holders of a file lose their disks in turn, and every node crashes within a minute, the file is lost, though `weir status` was healthy. Run `weir down` and `weir up` after such losses, or wait a minute.
No fix has been tried. Left to try: saving a repaired copy as soon as it is whole, and counting the file as under-replicated until then.

**Test.** `copies on_disk::a_saved_file_whose_holders_are_wiped_in_turn_survives_a_crash`, which is expected to fail.
