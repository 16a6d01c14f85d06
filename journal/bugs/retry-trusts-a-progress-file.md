# A retry trusts a progress file that is ahead of its results

A job appends to `results`, and then to `progress`. Somebody reads `progress`, which has no rule and so commits. The job fails. Its retry skips that item, and finds `results` without it. A tester of ordinary programs found it.

**Open.** Each file goes back to its own last commit: `tasks going_back::a_retry_finds_the_result_that_its_committed_progress_file_speaks_of`. Give the progress file a rule with `"exit"`, so that the two commit together.
Left to try: [interim versions](../retrying-a-shared-file.md#versions-behind-a-file) of the task's other files, when one with no rule commits early.
