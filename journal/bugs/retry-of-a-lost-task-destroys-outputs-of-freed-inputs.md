# A retry removed the outputs whose inputs had been freed

**Found by** independent testing of the core.

**How it showed.** A task's outputs had committed, and freed their inputs. Its line from `weir retries`, or a scheduler's repeat, began with `rm -rf`, and then got `ENODATA`. Nothing was left.

**Cause.** Only an attempt of `weir work` had [its removals kept](finished-match-runs-again-on-freed-input.md) until its end.

**Fix.** So has any task that has run before, if a `keep` rule can free its step's inputs. What its earlier runs had committed comes back behind a failed version if it gets `ENODATA` and fails.
If it is lost with its node, the end of its next retry sees to those files.

**Tests.** `keeping spared::a_repeat_that_clears_its_output_…` and the next. Both failed without the fix.

**Cost.** The removed outputs take room until the retry ends. Those of a lost retry do until another has ended, and have no names meanwhile. The end of each retry asks every shard once.

**One surviving input ended the protection.** Independent testing gave that lead, and a test repeated it. A task read its own raw file and a table that another step had yet to read. Its repeat found the table still kept, took all its inputs to be there, and lost a large output.
Surviving inputs now count only if every `"until-read"` rule of the step lets a file outlast that step's read. A file that has no other reader and no `save_to` goes at once, so the survivors say nothing of it.
`keeping spared::a_shared_input_that_is_still_there_…` failed without that. In such a step, a repeat's `rm` makes no room until it ends, even if that task has read only shared inputs.
Independent testing showed that cost: a repeat whose own input has been written again stalls if two outputs do not fit, where 0.10.0 succeeds (`repeat-with-new-input-stalls-on-its-removed-output`). In one long run it had not been given `ENOSPC` after 11 minutes. The fix stays, since the loss was worse. `open limits::a_repeat_whose_input_has_come_again_…` marks the stall.

**Making room.** A task may remove a file to make room, and [stalled](finished-match-runs-again-on-freed-input.md) if that was kept. So all are kept only where the inputs have probably gone: for tonight's outputs that name an input under `until`, and in a repeat with `--task` that finds none of its earlier inputs still kept (`repeats-rm-makes-no-room`).
Other outputs of its own earlier runs were kept only up to a 32nd of a node's memory. Now the rest are kept too, until one of the task's files finds no room, for itself or for its second copy. A task that has been refused a freed input keeps them even then.
`keeping spared::a_requeued_task_with_no_id_keeps_a_large_output` and the next test that.

**Room only on evidence.** That a task had come as far as to write was a guess that it had its inputs. Now the rest go only if it has opened an input that its own step's success would have freed, or nothing in the cluster has been freed.
Otherwise it waits for room, and the log says why. If it is stopped then, the outputs come back as after a missed input. `keeping spared::a_repeat_that_fills_its_node_…` tests both ways.
An output is still lost if its task opens an input that has been written again, fills a node, and only then asks for another that has been freed.
