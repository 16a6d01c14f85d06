# Three copies

Raw data cannot be made again, and had two copies. After a night on 50 nodes, 35% of all pairs of nodes held both copies of something.

## Who knows the number

The number two was written out in the shard's index, its claims and take-overs, the gate before a copy goes, the care for remains, the rescue of open files and the count of repairs.

| Option | Result |
|---|---|
| Look the path's rule up wherever the number is needed | A holder that sheds a copy, and a reader of a deleted file, have no path |
| The writer says so in its create | Another node's rename of the directory, or `weir apply`, leaves the file with two |
| **The generation records it, and the shard raises it** whenever it puts an entry under a name | Chosen. A commit with too few holders is refused, and its home then sends the third |

The number never falls. Lowering it on a rename would drop a copy that nobody has removed, and would need a rule for which one goes.

## Sending the third

| Option | Result |
|---|---|
| Commit with two, and let repair add one | Not built. Two deaths just after an end-of-file lose the file |
| A chain, in which the second passes the bytes on | Not built. It spares the writer's link, but a slow second then holds up both copies, and the second would need the home's races |
| **The home sends both, and races each by itself** | Chosen. `Second` is used twice, unchanged but for a list of nodes to keep away from |

Each copy keeps away from the racks of all the other's attempts, rivals included. So any two confirmations make a lawful commit, and no step has to judge them afterwards.
The third waits for no reader, but a second reader's node that offers itself takes it over.

An attempt of `weir work` whose node is lost after its success commits with whichever one of the two others is left. A refusal there would commit some outputs and fail others.

## A committed file that is renamed into the rule

| Option | Result |
|---|---|
| Rename, then repair | A reader of the new name gets an end-of-file with two copies |
| Grow it again, as for a new `commit` rule | Three new copies in place of one, and the file fails if the renaming node dies |
| **Raise the number, wait for the repair, then rename** | Chosen. It is in `weir-fs`, so the simulator runs it |

The wait has a limit, because the kernel holds both directories' locks meanwhile. In a full cluster, the readers that would make room may need them.

## Five voters

Groups have five voters wherever five nodes allow it, but for one case: racks of 3, 1 and 1 hosts get three, so that no rack has a majority. No choice of voters there outlasts both
that rack and any two nodes. So such a layout is refused, as four nodes are.

## What it costs

`bench/three_copies.py cost` on five encrypted nodes that share 8 cores, with their disks in tmpfs. Two and three copies took turns, four times each, and every byte was checked.
The machine's other cores were heavily loaded, so only the ratios mean much.

| | Two copies | Three |
|---|---|---|
| One writer, 1 GiB, until its `close` returns | 1.34 to 1.86 GB/s | 1.09 to 1.69 |
| A writer on each node, 1 GiB in all | 2.98 to 3.46 GB/s | 1.58 to 2.38 |
| Creating, writing and closing 8 kB outside a task | 7.6 to 9.5 ms | 6.7 to 8.5 |
| Renaming such a file into the rule | 6.4 to 8.6 ms | 9.1 to 12.5 |

Each byte is stored three times in place of two, and sent twice in place of once. So where all cores are busy, a half to two thirds of the rate is to be expected, and the medians give 0.58.
A small file's two copies travel side by side. Its figure for two copies includes [one query](bugs/fsync-misses-the-third-copy.md), which only a cluster with a rule for three makes.

## What it survives

| Check | Result |
|---|---|
| `bench/three_copies.py losses`: two servers killed at one instant under writers, and their disks wiped. Seeds 0 to 49 on five nodes, and 50 to 99 on seven | No committed file was lost |
| The same with `--copies 2` | The first trial lost two files |
| `weir-sim three-copies`, seeds 200 to 4,199 | No file was lost. One night showed a file under the rule with two copies |
| Seeds 4,200 to 7,199, after that was fixed | All kept every promise |
| The seven bugs of `plant-bugs three-copies`, in 40 nights each | Caught in 40, 40, 39, 4, 24, 19 and 4 |

## What was missed at first

- A rename may have a committed file grow again under its new name. If that fails, a restore shows the original there. The shard had asked for its third copy, but that job had gone to a node
  that was cut off. Such a rename now waits as the others do, and so does one of a file that has an earlier version behind it.
- [`fsync` went by the path that the writer's node remembered](bugs/fsync-misses-the-third-copy.md).

## Two waits of 20 s

Losing two of five voters meets these more often than losing one. Both cost only time, status is not healthy meanwhile, and neither is fixed. Neither has a test, since one turns on a random number and the other on which replica wakes first.

| When | Cause |
|---|---|
| A group gets its fifth voter back late, in a few trials of a hundred | A replica's number has six random bits. A node stays silent if it is offered one that it has had, until `LEARNER_LIMIT`. The logs showed the same number twice |
| `weir up` takes 21.5 s, after `weir down` with two of five nodes dead. It did in three runs of about 35 | By reading: the two removed voters wake first, and the others count them as a majority that needs no help, until `ELECTION_LIMIT` |
