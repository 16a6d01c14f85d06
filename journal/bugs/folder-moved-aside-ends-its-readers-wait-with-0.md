# A folder that was moved aside ended its readers' waits with nothing

**Found by** independent testing of the clients: `folder-moved-aside-ends-its-readers-wait-with-0`.

**How it showed.** A retry moved its scan aside and wrote it again. Readers that held the old folder, by `cd`, `tar -C`, `rsync` or `zcat`, got an empty listing or `ENOENT`, and their tasks gave 0.

**Cause.** Their waits ended with `ESTALE`, so that the kernel would walk the path again. It did so from the same handle, whose new path had no rule.

**Fix.** A task remembers the path by which it came to each folder. A listing or a missing name that would wait at that path gives `EIO`, and fails the task, if another folder has taken the path.
A task that has moved the folder itself, or has listed it after its firing, goes on as before.

**Cost.** Such a reader must be run again, since nothing can move its handle to the new folder. That goes for a whole folder too, if nothing showed the reader that it was whole.

**Open.** A reader that was not waiting, and calls before the new folder is made, gets the old one's answer. Nothing tells that from a finished scan that was archived under its reader.
The same goes for a folder that it entered before `weir run`.
A `stat` that is waiting has [a bug of its own](waiting-stat-gives-the-size-of-a-folder-set-aside.md).

**Test.** In `firing remade`: `a_reader_that_stays_in_a_folder_which_a_retry_moves_aside_fails` and `a_reader_goes_on_in_a_fired_folder_that_it_has_listed_or_moved_though_another_takes_its_path`. `open firing::a_reader_does_not_list_a_folder_that_has_been_moved_aside_before_its_successor_has_come` shows what is left, and is marked as known to fail.
