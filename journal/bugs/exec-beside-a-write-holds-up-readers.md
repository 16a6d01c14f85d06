# After an `exec` beside a writing thread, reads of its file hung

A program called `exec` while a thread wrote, and the new program read the file. 8 of 24 runs hung. Found by independent testing, before 0.12.0 was released.

**Cause.** A read waits for a half-made write for as long as its process lives. An `exec` ends the writing thread, and the process lives on.

**Fix.** A program holds a lock on a ring's memory, which the kernel drops with its mapping. A read waits only while that is held.

**Test.** `handles appends::a_write_that_an_exec_leaves_half_made_holds_up_no_reader`.
