# Rules with a few hundred steps stopped the cluster

**Found by** independent testing of the core: `many-steps-stop-the-cluster`.

**How it showed.** Each of N steps has two rules: `in/I`, which it reads and which is kept until `cal/I`, and `cal/I`, which it writes. `weir apply` gave these to three idle nodes on three cores:

| Steps | Then |
|---|---|
| 200 | Every node's catalog was held up for 9 s, and an unrelated create took 10 s |
| 300 | `weir apply` gave 1, nodes were taken for silent, and no task started for 110 s |
| 600 | No node answered after 200 s |

The rules for 200, with one step in place of them all, cost under a second. `weir up` gave 1 for a pipeline of 500 such steps, and took 28 s for 1,500 steps with no `until`.

**Cause.** `ranks` called `rank` for each step, and each call matched every `until` against the rules, once for the whole pipeline and once more for each step. `follow_roster` does that on the catalog's thread.

**Fix.** `ranking` works out all the steps' ranks in one pass. The ranks are the same. With an unoptimised build, the longest create in the reproducer was 1 s at 500 steps.

**What is left.** That pass still grows with the square of the rules, and each task's start makes it once. `weir retries` and the search for circles of waits make it for each task or step that they look at.

**Test.** `commands steering::a_cluster_goes_on_under_rules_for_hundreds_of_steps`. Without the fix its `weir apply` gave 1, in an unoptimised build.

**Cost.** None.
