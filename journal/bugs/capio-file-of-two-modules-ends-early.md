# A CAPIO-CL file of two modules ends when the first has

**Found by** independent testing of CAPIO-CL: `capio-file-of-two-modules-ends-early`.

**How it shows.** Modules `a` and `b` both have `f` as an `on_termination` output, and both are running. `a` appends a row and exits, and `b` appends its own later.
A listed reader's `cat f` gets only the first row, with status 0. If `b` opens the file before `a` exits, the reader gets both. The only warning is about waits for a missing file.

**Cause.** `on_termination` becomes `"exit"`, which waits only for the tasks that have written the file so far. No file rule can wait for a step. `dir_rule` in `capio/translate.rs` refuses the same case for a directory, and `file_rule` lets it pass.

**Fix.** The workflow is refused if two modules' outputs can match one such file that a third reads. At first that was only where one pattern covered the other.

**Cost.** `run*` beside `*.tar` is refused too, until one is renamed or commits `on_close`.

**Test.** In `weir-rules`, `capio outputs_of_two_modules_may_not_be_complete_when_one_has_ended`.
