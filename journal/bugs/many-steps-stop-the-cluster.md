# Rules with a few hundred steps stop the cluster

**Found by** independent testing of the core: `many-steps-stop-the-cluster`.

**How it shows.** Each of N steps has two rules: `in/I`, which it reads and which is kept until `cal/I`, and `cal/I`, which it writes. `weir apply` gave these to three idle nodes on three cores:

| Steps | Then |
|---|---|
| 200 | Every node's catalog was held up for 9 s, and an unrelated create took 10 s |
| 300 | `weir apply` gave 1, nodes were taken for silent, and no task started for 110 s |
| 600 | No node answered after 200 s |

The rules for 200, with one step in place of them all, cost under a second. `weir up` gave 1 for a pipeline of 500 such steps, and took 28 s for 1,500 steps with no `until`.

**Cause.** `ranks` calls `rank` for each step, and each call builds `feeds` afresh, which matches each `until` against the rules. `follow_roster` does that on the catalog's thread. Each task's start calls `rank` once more.

**Open.**
