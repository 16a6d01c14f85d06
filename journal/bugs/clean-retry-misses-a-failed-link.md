# A clean retry misses its failed link to an accepted file

**Found by** independent testing of a file's states: `clean-retry-misses-a-failed-link`.

**How it showed.** A clean retry does not remove its failed hard link to an accepted file, and can give 0 with that output still failed.

**Cause**, from reading the code. The link's author is stored as `CopiedRemains` in place of its task, so `failed_attempt` finds nobody.

**Fix.** Such a copy's task is logged as its first joiner, and counts as its author if it fails. `weir accept` takes only its own drafts for drafts.

**Test.** `keeping restores::a_clean_retry_removes_its_failed_link_to_an_accepted_file`.
