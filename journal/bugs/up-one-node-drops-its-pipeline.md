# `weir up --node` dropped its new rules

**How it showed.** A tester of the operator's commands started a stopped cluster node by node, and gave the first command a pipeline with a new `save_to`. Every command gave 0, the old rules stayed, and `weir down --discard` deleted the results.

**Cause.** With too few nodes up for the catalog, `weir up` returned early. The rules went only to the cluster's folder, which an existing catalog ignores.

**Fix.** It starts its node and exits 1, saying how to put the rules in force. The folder's copy changes only once they are. Having the server apply them later was turned down: one that was stopped first would bring them in days after.

**Test.** `commands starting::new_rules_that_cannot_be_put_in_force_are_not_dropped_in_silence`.

**Cost.** A script that gives a changed pipeline to every host in turn gets 1 from the first ones.
