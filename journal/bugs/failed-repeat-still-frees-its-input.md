# A success that a failed repeat had replaced still freed its input

A repeat removed its output and failed. A second reading step then succeeded, which freed the input that the retry needed.

**Found by** independent testing of the rules. Reproducers: `failed-repeat-still-frees-its-input`.

**Cause.** A file noted only the steps that had read it, so there was nothing for a repeat to take back.

**Fix.** It notes the task too. A repeat has every shard strike that note before its command starts, and the root group holds its start back until the earlier run's notes have all arrived. An attempt of `weir work` does the same after a reset.

**Test.** `keeping successes::a_failed_repeat_takes_back_what_its_success_had_read`.

**Cost.** One entry in each shard for each repeat of a success, in a step that reads under `"until-read"`. A repeat that skips its work leaves the input in place. It needs level 12.
