# A size shrinks while an append copies its file

**How it showed.** During the first append to a committed file of 200 MB, a task of the same step was told 8 MB by `stat`. A program outside `weir run` can be told 0. A checker of the promises found it.

**Cause.** The new generation is logged before it is filled, and its size so far is that of the copy. Only those who are told sizes so far meet this.

**Fix.** The entry that creates a copy carries its size, and no node shows less. A truncation below that is logged first, or the old size would be shown for bytes that are gone.
A size from the home alone would not do, since other nodes see the entry before any report of progress.

**Under `poll`** an unstreamed copy still showed 0 at first, since it has no safe bytes until its commit. A follower takes that for a truncation. It now shows its starting size too, and a read waits for the commit as before.

**Test.** `names renames::a_size_does_not_shrink_while_an_append_copies_its_file`, `nor_does_it_for_a_step_that_polls_an_unstreamed_file` and `a_copy_that_is_cut_is_not_shown_with_its_old_size`.
