# A directory whose writer only removed files did not fire

Files were staged in an `"exit"` directory before `weir reset`. The writer step then removed the bad ones and succeeded, and readers got `EIO`.

**Cause.** A removal did not count as tonight's work, so that clearing up after an unfinished night would not fire that night's directory.

**Fix.** It counts if the rule has no wildcard, since every night then shares the directory.

**Test.** `tasks firing::a_directory_fires_for_a_writer_that_only_removes_files`.

**Open.** Under a wildcard the directory still does not fire, as the same test shows: the calls are those of a task that clears up. Stage the files after the reset, or use `weir expect`.
