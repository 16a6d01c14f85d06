# A holder that starts last is replaced

`only_the_last_copy_on_a_disk_is_repaired_beyond_the_allowance` failed by chance: it found two disks in use where it
expected one. On the code of 0.8.0, with twelve clusters at once on a busy host, it failed in 8 of 48 runs.

## The cause

The test stops the cluster and starts it again, and took the two listed holders to be the two nodes with the file on disk.
Servers join over some 200 ms. If one holder has claimed its copy and the other has not yet joined, the file is short of
a copy, and repair makes one on a third node. With no spill allowance that copy is in memory. The late holder's copy is then
spare, and stays on its disk because its successor has no room there. When the first holder is wiped, repair asks only the
listed one, hears that the file was on a disk and is on none that it knows of, and puts it on another. A print of the holders
and disks showed such a start in each of 11 failures out of 40.

A first guess was that `weir down` was at fault, since each failure's log has nodes retiring each other as they stop. It is not:
every incarnation is retired by the next start anyway.

## Options

- **Put repair off after a start.** No answer is wrong today, and the cost is a copy too many. A delay would leave a file whose
  holder is really gone with one copy for longer. Not built. It may be worth it for a start of 500 servers, which was not measured.
- **Have the test look at where the file is** (chosen). A wipe may add no disk if a listed holder stays on one, at most one
  otherwise, and must leave one. From the usual start that demands exactly one disk after each wipe, as before.
