# A CAPIO-CL `permanent` folder is not saved, and the wait gives 0

**Found by** independent testing of CAPIO-CL: `capio-permanent-folder-is-not-saved`.

**How it shows.** A workflow has `"output_stream": ["out/*/*.fits"]` and `"permanent": ["out"]`. A task writes `out/7/a.fits` and `out/7/log`.
`weir wait --saved out` and `weir down --discard` both give 0, with no warning. Only the log has been saved, and the image is gone.
An output of `*.fits` does the same. So does `"permanent": ["out/*.ms"]` with an output of `out/*.ms/*`, where only a wait that names the folder gives 1. With `"out/"` all is saved.

**Cause.** `directories` in `capio/translate.rs` takes a name for a directory only if it is literal and the direct parent of another. So `out` gets a file rule with `save_to`,
and the outputs get a rule of their own with none, which wins for them. The wait gives 1 for such a later rule in a store, but not under `separate = true`, which the translation always sets.
So the same false 0 comes in TOML, from a `separate` rule for `out` and a later rule for `**.fits`.

**Open.** It has not been fixed.
