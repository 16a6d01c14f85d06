# A repeat's new folder never fires

**Found by** independent testing of the pipeline file's rules: `repeats-new-folder-never-fires`.

**How it shows.** An `"exit"` directory that a repeat removes and makes again never fires, though its step has succeeded.

**Cause**, from reading the code. The step's `succeeded_at` keeps its first date while any other task's success stands, and a folder fires only on a success that is later than its `mkdir`.

**What failed.** The new directory was given the old one's date, if it had no fewer members. That was undone, since it [could then fire short](remade-directory-fires-before-the-other-repeats.md). Nor did it help after a failed repeat (`remade-directory-never-fires-after-a-failed-repeat`).
Giving the success a new date was turned down, since the first task of a night with no reset would then fire its directory.

**Open.** `open firing::a_folder_that_a_repeat_makes_afresh_fires` shows it.
