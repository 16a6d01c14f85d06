# Status counted empty memory as file bytes

After every file had been removed, a node's `kept_memory_bytes` stayed at 0.5 to 1.5 MiB.

**Found by** a run of the whole suite under load. The same files showed it in two of six more runs, always on the writer's node and in whole pieces.

**Cause.** A server whose heap passes its allowance leaves as much of its arena empty, and counts that as kept. Status gave the sum, where it promises file bytes.

**Fix.** Status leaves those pieces out.

**Cost.** Its advice on which nodes have room goes by the same figure, and so takes a node with a very large heap for emptier than it is.

**Test.** `commands folders::rm_removes_a_tree_and_frees_its_bytes`. In a build that is not optimised it always failed, and now passes.
