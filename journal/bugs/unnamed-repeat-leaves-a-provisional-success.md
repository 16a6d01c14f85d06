# A provisional success outlived its failed repeat

**Found by** independent testing of the core: `unnamed-repeat-leaves-a-provisional-success`.

**How it showed.** A repeat with no `--task` removed the output and failed. The first run's `after` file then committed, and that freed the input.

**Cause.** Only a repeat with an id ended the earlier run's pledge.

**Fix.** Such a success is not settled while its repeat runs, and frees nothing if that has failed. To drop the pledge would have kept every input of a loop of like commands for good.

**Cost.** The success stays provisional until the repeat's end.

**Test.** `keeping successes::a_provisional_success_frees_its_input_only_if_its_repeat_has_succeeded_too`.
