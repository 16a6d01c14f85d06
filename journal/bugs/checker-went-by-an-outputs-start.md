# The checker took a rightly freed input for a loss

One run of `faults changes` broke P25. A task had created its output, then a retry had written the input again, and then the task had opened it. The output freed that version, as `until` says.

**Cause.** The checker still held that an output which is begun before a rewrite comes of the old version.

**Fix.** It goes by the task's last open, if there is one. It is also stricter: without `any_version`, an input that this task cannot have opened must stay. The same record then keeps P25.

**Test.** weir-faults `a_file_that_is_freed_early_or_never_is_caught`.
