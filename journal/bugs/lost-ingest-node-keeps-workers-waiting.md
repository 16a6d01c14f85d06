# A lost ingest node kept workers waiting, and status named no problem

Every scan had fired, and no worker ever exited.

**Found by** independent testing with users' programs. Reproducers: `lost-ingest-node-keeps-workers-for-ever`.

**Cause.** The tasks that the node had not begun never count towards `tasks`, so the step stays troubled. Status looked only at scans that had not fired.

**Fix.** Status says that the night cannot go on while idle workers wait for a troubled step that runs nothing, which raises the alert. The workers still wait for `weir finish`. To end them after ten minutes was turned down: a longer pause between scans, on a night with one failed task, would leave the rest of the night with no workers.

**Test.** `keeping workers::status_names_a_troubled_step_that_idle_workers_wait_for`.

**Still open.** Such a night does not finish with nobody awake. weir is not told which node was to run a task that has not begun, so this looks exactly like a pause between two scans.
The marked test is `open steps::workers_end_after_a_node_is_lost_with_ingest_tasks_that_it_had_not_begun`.
