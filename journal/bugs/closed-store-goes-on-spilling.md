# A store went on spilling after it was closed

**How it showed.** Independent testing of the release ran the suite under heavy load. `restart::what_was_spilled_but_not_saved_is_cleared` failed once, with 528,384 bytes left on disk. 200 more runs of it passed.

**Cause.** That size is a segment's header and one batch of 512 KiB. Closing a store only set a flag, which a spill that was queued or under way never read. A thread that was slow to get a core so made a new segment after the next store had cleared the folder.
A server could likewise leave a segment behind as it discarded its files.

**Fix.** Closing waits for the writes that are under way, and later ones are refused.

**Test.** `weir-store disk::tests::a_spill_that_comes_after_the_close_leaves_the_folder_alone`, which forces that order.

**Cost.** One shared lock for each batch.
