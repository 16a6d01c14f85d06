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
