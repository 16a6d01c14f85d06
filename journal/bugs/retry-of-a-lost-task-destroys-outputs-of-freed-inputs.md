# A retry removed the outputs whose inputs had been freed

**Found by** independent testing of the core.

**How it showed.** A task's outputs had committed, and freed their inputs. Its line from `weir retries`, or a scheduler's repeat, began with `rm -rf`, and then got `ENODATA`. Nothing was left.

**Cause.** Only an attempt of `weir work` had [its removals kept](finished-match-runs-again-on-freed-input.md) until its end.

**Fix.** So has any task that has run before, if a `keep` rule can free its step's inputs. What its earlier runs had committed comes back behind a failed version if it gets `ENODATA` and fails.
If it is lost with its node, the end of its next retry sees to those files.

**Tests.** `keeping spared::a_repeat_that_clears_its_output_…` and the next. Both failed without the fix.

**Cost.** The removed outputs take room until the retry ends. Those of a lost retry do until another has ended, and have no names meanwhile. The end of each retry asks every shard once.

**Still open.** A task may remove a file to make room, and [stalled](finished-match-runs-again-on-freed-input.md) if that was kept. So all are kept only where the inputs have probably gone: for tonight's outputs that name an input under `until`, and in a repeat with `--task` that finds none of its earlier inputs still kept (`repeats-rm-makes-no-room`).
Others are kept up to a 32nd of a node's memory. `open steps::a_requeued_task_with_no_id_keeps_a_large_output` marks the rest.
