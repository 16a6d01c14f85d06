# A new overflow split a running cluster's files between two folders

**Found by** independent testing of the operator's commands. Reproducer: `new-overflow-splits-a-running-cluster`.

**How it showed.** A running cluster was given another `--overflow`, and three of its five nodes were restarted. Then 18 of 30 confirmed files gave `EIO`, with every node up.

**Cause.** Each server keeps the folder that it started with, and its finding that most nodes see that. So both groups moved files, and each took the other's for lost.

**Fix.** `weir up` refuses to change the overflow while any server runs. A cluster that has none can still be given one.
To have each server look again at who sees its folder would not do: a folder that was copied has the same number, and the files that moved before the majority changed would still be in the old one.

**Cost.** Even another path to the same folder needs `weir down`. `weir node --overflow` still takes the operator's word that its path leads to the same folder.

**Test.** `copies overflow::it_changes_only_while_the_cluster_is_down`.
