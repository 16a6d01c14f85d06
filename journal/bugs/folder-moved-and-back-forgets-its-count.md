# A renamed directory forgets its count and its missing members

**Found by** independent testing of the pipeline file's rules: `folder-moved-and-back-forgets-its-count`, `rename-above-forgets-a-missing-member`.

**How it shows.** A directory that is moved, or whose parent is, forgets its `weir expect` and the members that a failed repeat removed, and is then listed short.

**Cause**, from reading the code. `set_path` drops the count whenever the rule changes, and the vacancies under every rule but `"exit"`. Both could stay with the directory.

**Open.** No fix has been tried.

**Tests.** `open firing::a_directory_that_is_moved_and_back_keeps_its_expected_count` and `open firing::a_directory_misses_a_removed_member_after_a_rename_above_it`, which are marked as known to fail.
