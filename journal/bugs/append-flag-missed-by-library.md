# The library missed `O_APPEND`

Set through a duplicate, it was ignored, and a write overwrote the file's start.

**Cause.** Only the descriptor with the ring was watched.

**Fix.** A write that is not at the file's end checks the flags first.

**Test.** `handles appends::appending_can_be_turned_on_through_another_descriptor`.

**Cost.** One more system call for such a write.
