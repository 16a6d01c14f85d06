# `weir salvage --restore` deleted a running retry's files

**How it showed.** Both commands gave 0, and files that the retry had committed were gone.

**Cause.** The restore removed by name.

**Fix.** `ShardOp::Undo` names the failed generation, and is refused if another has the name.

**Tests.** core `shard::kept::tests::undoing_a_failure_leaves_its_successor_alone`.
