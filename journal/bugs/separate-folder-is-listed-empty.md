# A `separate` folder was listed before its files had come

**Found by** independent testing, beside 0.11.0.

**How it showed.** Under `cal/*.ms` with `readers` and `separate = true`, and no rule for the files inside, a listed reader's `ls` of a new folder gave nothing, with status 0. 0.11.0 waited for the writer step.

**Cause.** That wait went with the inference of stores. The writer's own files are refused there, but the reader has ended by then, and another step's are not refused.

**Fix.** Such a listing waits for the writer step again.

**Open.** A look at a missing name there does not wait, since it has no rule. This was read in the code, and not run.

**Test.** `stores undeclared::a_separate_folder_whose_files_have_no_rule_is_listed_once_its_writer_step_has_ended`.
