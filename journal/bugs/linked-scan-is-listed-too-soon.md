# A linked scan is listed too soon

**Found by** independent testing of the pipeline file's rules: `linked-scan-is-listed-too-soon`.

**How it shows.** A symbolic link whose name has a directory rule is followed while its task still runs, so the reader lists a part of the scan.

**Cause**, from reading the code. `awaited_maker` knows only file rules.

**Open.** No fix has been tried.

**Test.** `open firing::a_link_with_a_directory_rule_is_followed_only_after_its_task`, which is marked as known to fail.
