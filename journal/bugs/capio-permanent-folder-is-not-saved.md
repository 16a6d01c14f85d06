# A CAPIO-CL `permanent` folder is not saved, and the wait gives 0

**Found by** independent testing of CAPIO-CL: `capio-permanent-folder-is-not-saved`.

**How it shows.** A workflow has `"output_stream": ["out/*/*.fits"]` and `"permanent": ["out"]`. A task writes `out/7/a.fits` and `out/7/log`.
`weir wait --saved out` and `weir down --discard` both give 0, with no warning. Only the log has been saved, and the image is gone.
An output of `*.fits` does the same. So does `"permanent": ["out/*.ms"]` with an output of `out/*.ms/*`, where only a wait that names the folder gives 1. With `"out/"` all is saved.

**Cause.** `directories` in `capio/translate.rs` takes a name for a directory only if it is literal and the direct parent of another. So `out` gets a file rule with `save_to`,
and the outputs get a rule of their own with none, which wins for them. The wait gives 1 for such a later rule in a store, but not under `separate = true`, which the translation always sets.
So the same false 0 comes in TOML, from a `separate` rule for `out` and a later rule for `**.fits`.

**Fix, in part.** Each rule for files below a `permanent` name without wildcards now saves them, unless that name is itself an output and no other name lies below it (`permanent_folders`).
The name does not become a directory, so its files get no new writer or reader. A cluster's stored rules change only when the file is applied again.

**Cost.** Such a name gets a rule for each pattern that can match below it, and a workflow in which that makes over 1,000 patterns is refused. Under `"permanent": ["res/out"]`, the rule
`res/out/**.dat` spells `res` out, so a look at a missing `res` by a reader of `*.dat` waits, as it does under `"res/out/"`.

**The rest,** in 0.12.0.

- A name with a wildcard, below which another output lies, is refused until it ends in `/`.
- Nothing tells an output from a folder if only a pattern such as `*.json` reaches into it. So the wait gives 1 for a file that a later rule takes out of any saved folder, `separate` or not, in TOML too.
  The translation puts exclusions first and `permanent` names next, so that only an exclusion passes as meant.

**Tests.** `programs capio::a_permanent_folder_is_saved_with_outputs_that_lie_further_down`, and in `weir-rules`, `capio a_permanent_folder_is_saved_with_the_outputs_in_it`. For the rest, `programs capio::a_wait_fails_for_a_file_that_a_later_rule_takes_out_of_a_saved_folder`.

**Independent testing of the fix.** Five layouts that had left files unsaved now save them, and `exclude` holds. Both costs also fall on a `permanent` file that only a pattern outputs.
With `"permanent": ["res/sum.txt"]`, an output of `*.txt` and an input of `*.dat`, the reader's `[ -d res ] || mkdir res` waits until the writer is finished, in 3 runs of 3. It did not wait before, and `mkdir -p` does not.
A workflow with 13 patterns and 100 such names is now refused, and one with 50 is not. Both are open, and have no test. The fix stays, since the loss was worse.
