# A result above `ulimit -f` killed its holders

**How it showed.** Each holder died in turn as it copied the file to `save_to`, and the committed file was lost.

**Cause.** SIGXFSZ had its default action.

**Fix.** Servers ignore it. The write fails, and `weir status` says so.

**Test.** `commands`: `a_result_above_the_limit_on_file_sizes_ends_no_server`.
