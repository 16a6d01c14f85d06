# A repeat's new folder never fires

**Found by** independent testing of the pipeline file's rules: `repeats-new-folder-never-fires`.

**How it shows.** An `"exit"` directory that a repeat removes and makes again never fires, though its step has succeeded.

**Cause**, from reading the code. The step's `succeeded_at` keeps its first date while any other task's success stands, and a folder fires only on a success that is later than its `mkdir`.

**What failed.** The new directory was given the old one's date, if it had no fewer members. That was undone, since it [could then fire short](remade-directory-fires-before-the-other-repeats.md). Nor did it help after a failed repeat (`remade-directory-never-fires-after-a-failed-repeat`).
Giving the success a new date was turned down, since the first task of a night with no reset would then fire its directory.

**Fix.** The danger is another task's repeat, so a directory now notes when a task other than its maker adds to it. A task that takes away one that it alone has filled gives its date to the one that it makes or moves there.
The date is logged at once, so it outlasts a failure, and takes effect only when that task has succeeded. A directory that several tasks filled still gives `EIO`, with advice, since nothing says whether the others will be repeated.

**Cost.** A field and two notes of level 12. One more entry in the log for each `"exit"` directory that several tasks fill, and two for a remade one. What tasks shared before level 12 is not known.

**Test.** `firing remade::a_folder_that_a_repeat_makes_afresh_fires_once_that_has_succeeded`. `open firing::an_exit_directory_of_several_tasks_fires_once_all_have_filled_it_afresh` shows what is open.
