# A clean retry misses its failed link to an accepted file

**Found by** independent testing of a file's states: `clean-retry-misses-a-failed-link`.

**How it shows.** A clean retry does not remove its failed hard link to an accepted file, and can give 0 with that output still failed.

**Cause**, from reading the code. The link's author is stored as `CopiedRemains` in place of its task, so `failed_attempt` finds nobody.

**Open.** No fix has been tried.

**Test.** `open workers::a_clean_retry_removes_its_failed_link_to_an_accepted_file`, which is marked as known to fail.
