# A read went on after an error that the kernel had hidden

**How it showed.** `faults disks::what_is_damaged_on_every_disk_gives_an_error` failed once, on a busy machine. A read of 1 MiB gave half of that, and the next read gave more bytes. The task failed all the same, at its `close`.

**Cause.** The kernel splits a large read, and turns a later piece's error into a short count. That is no false end as long as the next read gives the error. But a search that finds only damage fails every read that waits on the file, and a second search may find that one's bytes.

**Fix.** Once a handle has found no sound copy at an offset, it gives that error there again. A new handle searches again.

**Test.** `copies damage::a_read_that_has_met_damage_meets_it_again_on_the_same_handle`.
