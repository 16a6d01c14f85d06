# Links and empty folders that a task had no note of were never saved

**How it showed.** A task made a product with a link and an empty folder, and failed. Its retry found both made, and succeeded. The archive lacked them, and `weir wait --saved` gave 0.
So it did if the pipeline's first `save_to` was applied while the task ran. Found by a tester of the operator's commands.

**Cause.** These are saved when their task succeeds, from that attempt's own notes. It took none while no rule saved anything.

**Fix.** A retry, or a task that made something before there was a `save_to`, asks the shards what its task's attempts have left.

**Tests.** `saving folders::a_retry_saves_the_links_and_empty_folders_that_it_finds_made` and `a_task_saves_those_that_it_made_before_any_rule_had_a_save_to`.

**Cost.** Where anything is saved, a retry or a task with `--task` asks each shard one question at its end.

**Related.** That tester's second case was `applied-save-to-misses-running-tasks-links`.
