# A killed loop's rows were lost by four routes

A script ran `for …; do weir run …; done > all` over `"until-read"` inputs.

**Found by** independent testing of the core and of the operator's tools.

| Reproducer | How it showed | Cause |
|---|---|---|
| `retries-omit-a-killed-loops-later-rows` | After the advised restore and retries, the step had succeeded with one row of three | Only the first task was provisional. The others only held their inputs, in their node's memory |
| `held-input-is-freed-under-its-repeat` | A repeat got `ENODATA` once `all` committed | That hold did not look for a repeat |
| `job-log-with-stderr-is-not-guarded` | With `2>&1`, the second run's `>` wiped the only rows | A standard error was never guarded |
| `restore-wipes-rows-whose-inputs-were-freed` | `weir salvage --restore` destroyed a guarded file's rows | Only a replacement asked about the guard |

**Fix.** The second kind of hold is gone: every such task within the limit is provisional, as the first was. A standard error is guarded if a task with no other output frees inputs after printing there. One check, `check_repeatable`, now stands before a restore and a replacement.

**Tests.** The first three in `keeping loops`. Each failed without the fix.

**Cost.** The root group remembers up to 256 more provisional successes for each node. A longer loop frees its inputs and guards its file, where it kept them up to an eighth of the room.
Each task with no other output that prints into a job's log makes one more request, and that job gets `EINVAL` for `> log` after it was killed, until its log is accepted or removed.

**What testing the fix found.** Each has a test in `keeping loops` that failed first.

| Reproducer | How it showed | Fix and cost |
|---|---|---|
| `accepted-loops-rows-come-twice` | A regression: after `weir accept all`, the retries appended every row again | The line of a task that had succeeded refuses to append to an accepted file. The operator writes it off |
| `piped-output-frees-its-input-at-once` | `weir run … \| gzip > all` freed its inputs while gzip had the rows in memory | The growing files that the pipeline's standard outputs lead to count as the task's. Such a task's end reads `/proc` once |
| `workers-piped-log-holds-their-inputs` | A regression of that: every attempt of a worker with a log waited for that log, and kept its inputs | An attempt's sealed files count as its other outputs |
| `jobs-logs-fill-the-ingest-node` | Eight nodes each held an eighth of their room, all on the one writer's node, which stalled for good | A node's share is at most its room divided by twice the number of nodes. Large clusters guard sooner |

**A file that the pipeline opens by name,** as `tee` does, was not seen. Now all that its later programs have open for writing counts, but for their standard errors and what the task has inherited too.
The test is `keeping loops::an_input_stays_until_a_file_that_its_tasks_pipeline_has_opened_by_name_commits`. It costs a look at those programs' descriptors.
Independent testing found that the loss of a worker's log under `tee` then ran finished matches again, which had printed nothing (`teed-log-repeats-a-workers-finished-matches`). So it does not go for attempts, nor after `2>&1`, whose rows can still be lost. `nor_does_a_teed_log_…` tests that.

Nor was any pipeline's file seen after an `ls -l` of it, since `/proc` then [calls it deleted](open-file-is-said-to-be-deleted.md). That ending is now dropped, and the first of those tests has such a look.

**Left open in 0.11.0.** A pipeline's file is not seen if it has yet to be opened, or is opened with `>>` and not yet written, since no version of it grows then. A hold would have to follow the catalog for that, and there was no time to build one. Past the limit, its guard keeps only what the last program has flushed: `large-piped-input-is-still-freed-at-once`.
A task that also writes any other file frees its inputs with no guard, since its standard output is then taken for a log. To guard that too would stop the restart of every killed job whose log is in the mount.
A rule that names the file's `writer` avoids it. `open steps::a_killed_loop_keeps_the_rows_of_tasks_that_also_wrote_another_file` marks this.

Two more were seen, and there was no time to fix them. A pipe that ends on another node's mount frees its inputs at once. And in `weir run A | weir run B`, A's inputs stay for good if B prints into a scratch file and removes it, which is a cost of following the pipe. `open steps::a_pipelines_scratch_file_keeps_no_input` marks that.

Independent testing reproduced the late open with plain use. `weir run … | python3`, whose script read everything, opened its output and was killed, lost 6 of 6 inputs, and a rule with a `writer` did not help. With `| … > FILE`, 20 of 20 were kept.
No fix was tried. `open steps::a_task_keeps_its_input_though_its_pipeline_opens_the_output_only_after_its_end` marks it.

**Ended in 0.12.0.** The guesses above are gone, with their tests. Rows count only in a file whose rule names the task's step: see [freeing on evidence](../freeing-on-evidence.md). The test is `keeping evidence::rows_that_go_through_a_pipe_or_into_a_file_with_no_rule_free_nothing`.
