# A repeat's new folder never fires

**Found by** independent testing of the pipeline file's rules: `repeats-new-folder-never-fires`.

**How it shows.** An `"exit"` directory that a repeat removes and makes again never fires, though its step has succeeded.

**Cause**, from reading the code. The step's `succeeded_at` keeps its first date while any other task's success stands, and a folder fires only on a success that is later than its `mkdir`.

**Fix.** A task remembers the `"exit"` directories that it takes away. Just before its success, a new one at such a path is given the old one's date, if it has no fewer members.
One with fewer still gives `EIO`, as the old one would. Giving the success a new date was turned down, since the first task of a night with no reset would then fire its directory.

**Cost.** One sync for each such removal, and one note, which is new at level 12.

**Test.** `firing remade::a_folder_that_a_repeat_makes_afresh_fires_unless_it_is_short`.
