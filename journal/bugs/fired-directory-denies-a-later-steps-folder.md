# A fired directory denies a later step's folder

**Found by** independent testing of the pipeline file's rules: `fired-directory-denies-a-later-steps-folder`.

**How it shows.** A folder that a later step is still to make in a fired directory gives `ENOENT`, so its reader's glob is empty.

**Cause**, from reading the code. `appears` denies every counted name of a fired directory, while `check_unfired` lets such folders in. Both should use one test.

**Open.** No fix has been tried.

**Test.** `open firing::a_reader_waits_for_a_later_steps_folder_in_a_fired_directory`, which is marked as known to fail.
