# A retry was failed for listing its own temporary file's folder

A task died with a file from `mktemp` open. Its retry listed that folder, and got 125. A tester of ordinary programs found it.

**Cause.** A task without `--task` fails if a listing hid a failed file from it and it writes none of that attempt's files again. No retry writes a random name again.

**Fix.** A hidden name is excused if the task has written and given up one like it, in the same folder, and has kept none like it. Without the last condition,
`mktemp part_XXXX` excused another worker's failed `part_0001`.
A kept name does not count if the task renamed a file to it, and the hidden file still has its first name. So `result.txt` may stand beside `result.XXXXXX`. One stored flag is new.

**Tests.** `tasks retries::a_retry_may_list_the_folder_in_which_it_left_a_random_temporary_name`, `a_temporary_name_does_not_excuse_another_workers_failed_result`, `a_retry_may_list_a_temporary_name_that_looks_like_its_result`.

**Related.** Reviews of the fixes found `temporary-name-excuses-another-tasks-failed-output` and `retry-fails-if-its-result-looks-like-its-temporary-name`. Both are fixed.
