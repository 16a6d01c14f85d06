# A replaced task's `weir finish` took effect after its repeat

**Found by** independent testing of [the fence that needs no answer](../a-fence-without-an-answer.md). It was in no release.

**How it showed.** Twelve tasks on one node each run `weir finish` for a step of their own, again and again. That node's link is cut for 3 s. Each task is repeated on another node, where it runs `weir reset` for that step and succeeds.
Once the link was back, one of the twelve steps had succeeded again. On release 0.11.0 none had, since the repeats waited for the old node. Each release had one such run.
A step that ends too soon gives its readers `ENOENT`, or a short listing, for what is still to come.

**Cause.** `signed` in weir-fs `fences.rs` named the task only in requests to shards. One to the root group named none, so it was taken if it had passed the task's gate before its node heard of the fence. A `weir reset` did the same.

**Fix.** Such a command is sent as `RootOp::For`, which the root group refuses while its task is among the fenced.

**Test.** The core's `a_moved_attempt_uses_up_no_attempt_and_its_node_need_not_answer` has the refusal. No test sends one from a node that is cut off.
