# Two retries' lines overwrote one output

**Found by** independent testing of the operator's tools.

**How it showed.** A loop printed each result into one temporary name in the mount, and then renamed it. Two of its tasks failed. Both lines of `weir retries` ended in `>cal/tmp`, so the second wiped the first's result, whose input was freed. The script gave 0.

**Cause.** A line was checked only if its task had seemed to share its output. Each of these had its own `>`.

**Fix.** A line that would replace a file refuses if an earlier line prints there, or if the file has bytes that were written after its task failed. The second rule covers a script that is printed again after the first line has succeeded.

**What failed.** The first version of that rule went by the file's signature, which a file that a shell has opened does not have.

**Cost.** `weir retries` asks the catalog about each file that a line replaces.

**Limit.** The second rule compares the writer's clock with the catalog's. It misses a result that a host whose clock is behind writes within that much of the failure.

**Tests.** `retries shared_output::a_line_does_not_replace_what_another_has_printed_under_one_temporary_name`, `a_task_that_has_failed_twice_writes_its_own_file_again` and `a_line_replaces_its_own_file_after_that_has_been_accepted_or_restored`.
