# A few faults leave bytes that nothing frees

**Found by** [a review](../review.md), and by the simulator.

| After | What stays |
|---|---|
| A node's death within a `mkdir` | About 500 bytes of the catalog, for a directory that has no name |
| A refused rename to a rule with three copies | The third copy, until the file goes |
| [An accepted loss that leaves a ring of forwards](holders-chase-a-ring-of-forwards.md) | The copies of a file that has no name |

**Open.** Not tried. None changes an answer, and each needs a fault or a refusal of its own.

**No test** is marked. The simulator meets the second, and excuses it in `check/settled.rs`. No command shows the first or the third.
