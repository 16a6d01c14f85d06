# Imaging a scan on many nodes

**The problem.** One node needs 19 s to fetch a scan of 240 GB at 100 Gbit/s, so ranks must share it. Four ranks that named their files with `--will-read` still cost 1.8 to 2.4 sends for each byte.
Each divided its room among all the directory's files, and then did not offer to keep a file larger than that share.

**The design.**
- A task that names some of a directory's files shares its room among those alone, and asks as soon as each appears. A prototype of this alone sent 1.06 to 1.14.
- A task that names a whole file offers to keep its second copy at any size, streamed or not. The bytes must come to it anyway, and the home still passes over a crowded node.
  On `weir bench night --only real-size`, one run each, that took 1.59 sends to 1.25. A guess keeps the old limit.
- An attempt of `weir work` makes the same offer for a growing match that its step reads. It fetches nothing. Its gain was not measured.
- `--will-read-bytes` names a range of each file. That comes as a cache, so ranges cost two sends: a second copy in pieces would need another kind of commit.
- The telescope's `--ranks` has every imager grid a share of each scan, and the first add the grids.

**Rejected.** Putting off the second copy until a reader comes. In a prototype, late readers cost 1.0 to 1.25 sends, but one night with full memory stalled for 12 s.
