# The cleaning of `/var/tmp` repeated an old discard

**How it showed.** Nodes that had once missed a `weir down --discard` lost all that they had stored since, at their first start after a cleaning.

**Cause.** The word to discard stays in the cluster's folder. The mark that says it was obeyed is in the `data_dir`, and lacked the sticky bit that spares the stored files. A mark that could not be read counted as none, too.

**Fix.** Each start gives the mark that bit. A mark that cannot be read stops the server with an error.

**Test.** `commands`: `the_cleaning_of_var_tmp_repeats_no_old_discard`.
