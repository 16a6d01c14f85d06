# A waiting `stat` gives the size of a draft whose folder was moved aside

**Found by** independent testing of the fixes for folders that are moved aside.

**How it shows.** A listed reader's `stat` waits for the commit of `raw/1/a.vis`. The writer moves `raw/1` aside and writes the scan again. The reader gets the draft's size, with status 0.

**Cause**, from reading the code. `stat_name` finds the entry unchanged in its directory, and does not ask whether that directory still has its path. `check_in_place` does so for an `open`.

**Open.** There was no time to try a fix. The same check after the wait, followed by another walk, is the likely one.

**Test.** `open calls::a_waiting_stat_gives_the_size_of_the_file_that_has_its_path`, which is marked as known to fail.
