# An accepted output freed inputs that nobody had read

`weir accept` of an image of 4 bytes freed all of its scan's chunks under `any_version`.

**Found by** a design review, and independent testing of the operator's commands. Reproducers: `accepted-output-frees-unread-inputs`, `accepted-half-image-frees-unread-inputs`, `accepted-image-frees-unread-raw-data`.

**Cause.** The test for an incomplete output knew marks, and not files that are cut short, which say so in another field.

**Fix.** `Generation::standing` gives every exception to a commit in one value, and the decision that frees must name them all in order to compile.

**Test.** `keeping any_version::an_accepted_output_frees_nothing_that_its_task_did_not_open`.
