# `weir apply` cannot mend the rule of a closed file

**Found by** independent testing of a cluster under faults: `apply-cannot-mend-a-growing-files-rule`.

**How it shows.** A closed file still waits for the flag of its old `after` rule when `weir apply` has mended that.

**Cause**, from reading the code. A file's terms are taken as it starts, and only a rename changes them.

**Open.** No fix has been tried.

**Test.** `open commits::a_closed_file_commits_under_a_mended_rule`, which is marked as known to fail.
