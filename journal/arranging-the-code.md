# Names, old formats and the tests' places

## Names

| Was | Is | Why |
|---|---|---|
| node id, in the mount | FUSE inode, `fuse_ino` | A `NodeId` is a server's. `inode` was taken, by the number that `stat` shows |
| seat | replica, `ReplicaId` | It is Raft's usual word |
| circle | deadlock, or cycle | Likewise |
| folder, in the mount and `weir-fs` | directory | They had both words for one thing |
| Six types called `Seen`, and a second `Progress` | Names of their own | |

Variants are encoded under their names, so four keep the old one through `serde(rename)`. "Fire" stays, since users' messages have it, and they still say "folder" and "circle" too.

## Old formats

A shard compared its edition with a bare number in about 30 places. A copy of the whole state machine for each edition would have kept them out of the logic, at six times the code.
So each place now names its rule, and one table says when each came in. Commands and decoders that only old logs need are in `legacy` modules.
The `crate::added` attributes stay on their fields: postcard has no lengths, so each type of formats 1 to 3 would otherwise need a frozen twin. The root group still tests its edition in a dozen places.

## Tests

`answers`, `hangs` and `guards` were named for the searches that had found their bugs. Their files, and those about retries, were moved whole to [programs named for a behaviour](../docs/testing.md#where-a-test-goes).
There were 1,506 test functions there before and after. A test of a retry stays elsewhere if its subject is saving, `weir work` or a real tool. None was moved into the simulator, whose stand-ins for the kernel are less strict.

## What would shorten CI

It takes about 30 minutes, and the goal is 15. None of this was tried, so the gains are estimates.

| Change | Gain | Risk |
|---|---|---|
| Run the two guests, and the package's build, beside the host's passes | They now run afterwards, and leave half of 32 cores idle | More load on tests that have time limits |
| Give a cluster test one slot, not two, unless it is heavy | About 2,700 runs, at 4 s each in a sample of 169, fill 16 slots for 11 minutes. This would halve that | The same |
| Put the four tests that take the whole machine last, in one pass | Each now waits for all others to drain, and one does so twice | Little |
| Split the passes over two machines, with nextest's `--partition` | Half | A second machine |

The first two together should come near the goal. They need many whole runs to show that no test becomes flaky.
