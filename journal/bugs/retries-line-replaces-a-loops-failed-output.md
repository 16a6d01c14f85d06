# A line from `weir retries` replaced a loop's failed output with its first row

`for n in 1 2 3; do weir run --step r -- wc -l raw$n; done > all` lost its script or its node. Only [its first task](loop-into-one-file-frees-inputs-before-its-output.md) was then listed, and its line ended in `>all`.
That gave 0, committed one row, and dropped the others, whose inputs may have been freed. A test of what such a loop's retry gets found it.

**Cause.** A failed file [counted as shared](retries-line-truncates-a-shared-output.md) only if others could have printed while the task ran.

**Fix.** The second task that writes through a script's descriptor is logged as a joiner before it succeeds. The line for a failed file with a joiner has `--needs stdout`.

**Test.** `retries shared_output::the_failed_table_of_a_loop_is_not_replaced_by_its_first_row`.

**Cost.** One log entry for each such file.
