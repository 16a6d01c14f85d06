# A waiting `stat` gives the size of a draft whose folder was moved aside

**Found by** independent testing of the fixes for folders that are moved aside.

**How it showed.** A listed reader's `stat` waited for the commit of `raw/1/a.vis`. The writer moved `raw/1` aside and wrote the scan again. The reader got the draft's size, with status 0.

**Cause.** `stat_name` found the entry unchanged in its directory, and did not ask whether that directory still had its path. `check_in_place` does so for an `open`.

**Fix.** A listed reader's `stat` that found the file unfinished makes that check after its wait. If another file has the path, it waits for that one, and the kernel walks the path again.
A walk that begins in the moved folder would find the draft once more. So a caller that stands in a moved folder, or has one open, gets `EIO`, as from `open`.

**Cost.** None unless the folder has moved. A caller that holds any moved folder gets the error even for a full path, since weir does not see where a path begins.

Independent testing of the fix got the new size through `stat`, `ls`, `du`, `cp`, Perl, Node, symbolic links and a second move. It also found a new, needless wait.
A writer publishes `raw/now` as `raw/1`, and the next scan takes `raw/now`. If another process of the reader's task stands in that folder, a `stat` of the unfinished `raw/1/a.vis` waits for the next scan's file. 0.10.0 gave the right size at the commit.
The task keeps its old way to a folder while any of its processes holds it, but `holds_moved_directory` asks only the caller. The fix stays, since the wrong size was worse.

**Open.** The draft's size is still given if it commits before another file has the path. A wait for the old path would hold a reader whose folder was only published by the rename, if weir cannot see that it stands there, as below a bind mount.
From reading the code, a store's file with no rule of its own is not checked, and nor is a `stat` that finds the draft committed already.

**Test.** In `readers sizes`: `a_waiting_stat_gives_the_size_of_the_file_that_has_its_path`, `a_waiting_stat_fails_in_a_folder_that_is_moved_aside_for_another` and `a_waiting_stat_follows_a_folder_whose_path_no_other_takes`.
`open calls::a_waiting_stat_gives_no_size_while_its_folders_path_is_vacant` and `a_waiting_stat_of_a_published_file_does_not_wait_for_the_next_scan` are marked as known to fail.
