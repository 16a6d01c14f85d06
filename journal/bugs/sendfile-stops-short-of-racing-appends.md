# `sendfile` stopped short after two appends had raced

Two threads appended through two handles, one of which could also read. After both had returned, `sendfile` gave end-of-file too early in 6 to 9 of 20 runs, and in 6 on 0.8.0.

**Cause.** The handles had different node ids, and the kernel placed both appends at one offset. The earlier left it to the later to tell the size. The later told only the other id, since the answer to a write raises its own, but that was by the false offset.

**Fix.** An append that ends further on than the kernel believes tells its own node id the size too.

**Test.** `handles sizes::sendfile_reaches_the_end_of_two_appends_that_have_raced`.

**Cost.** Two notices to the kernel for each append that has been overtaken.
