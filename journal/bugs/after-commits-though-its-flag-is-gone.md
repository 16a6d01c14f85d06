# A file under `after` committed though its flag had gone

**How it showed.** A second run opened its data file while the first run's flag was still there. It then removed or emptied the flag, closed half a file and failed. The half committed. A tester of the core found it.

**Cause.** The prerequisites were looked at from the create on, and once met they stayed so.

**Fix.** Each `close` looks at them again, and waits anew if one is no longer committed.

**Test.** `tasks endings::after::a_close_does_not_count_a_prerequisite_that_has_gone_since_the_open`, and `a_file_commits_once_the_prerequisite_that_went_is_back`.

**Cost.** Such a `close` asks the catalog, and so can wait out an election. A file whose prerequisite is removed for good while it is open no longer commits.

**Related.** A review found that a file never committed if its folder was moved with the flag in it. So a prerequisite whose folder has gone still counts: `a_file_commits_though_its_folder_has_moved_with_its_prerequisite`.
