# A clean retry deleted the last copy of what a commit had destroyed

An attempt copied a file and then emptied it under `"close"`, or committed an output that freed its input. Its failed file was all that was left, and the clean retry deleted that.

**Found by** independent testing of old bugs by new routes. Reproducers: `clean-retry-deletes-all-that-is-left`, `clean-retry-loses-a-rotated-file`, `clean-retry-loses-a-file-rotated-by-rename`.

**Cause.** Only removals, moves and changes of mode or time counted as taking something away.

**Fix.** So does a commit that frees an input, or that replaces a version which the task had opened for reading. That is logged before the commit, or before the rename of a file that has committed already. To count every commit over an older version would have denied a restore to each job that only writes its outputs anew.

**Test.** `keeping restores::a_failed_file_stays_once_a_commit_of_its_attempt_has_freed_the_input` and `so_does_one_whose_attempt_has_emptied_what_it_read`.

**Cost.** Two more entries for such a task. Its failed files stay for the operator. Attempts of `weir work` commit nothing before they succeed, so they pay nothing.
