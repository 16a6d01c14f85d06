# A directory whose writer only removed files did not fire

Files were staged in an `"exit"` directory before `weir reset`. The writer step then removed the bad ones and succeeded, and readers got `EIO`.

**Cause.** A removal did not count as tonight's work, so that clearing up after an unfinished night would not fire that night's directory.

**Fix.** It counts if the rule has no wildcard, since every night then shares the directory. It also counts if the writer step has never worked in the directory, and no member is unfinished.

**Tests.** `tasks firing::a_directory_fires_for_a_writer_that_only_removes_files`, `clearing_up_after_an_unfinished_night_does_not_fire_its_directory`.
