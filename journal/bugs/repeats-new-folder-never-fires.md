# A repeat's new folder never fires

**Found by** independent testing of the pipeline file's rules: `repeats-new-folder-never-fires`.

**How it shows.** An `"exit"` directory that a repeat removes and makes again never fires, though its step has succeeded.

**Cause**, from reading the code. The step's `succeeded_at` keeps its first date while any other task's success stands, and a folder fires only on a success that is later than its `mkdir`.

**Open.** No fix has been tried.

**Test.** `open firing::a_folder_that_a_repeat_makes_afresh_fires`, which is marked as known to fail.
