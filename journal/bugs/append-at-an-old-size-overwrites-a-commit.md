# An append at a handle's old size overwrote another task's committed line

**How it showed.** A task opened a log, another appended to it and exited 0, and the first then appended by stdio's `fseek(SEEK_END)`. The second line was gone, and both gave 0. Found by independent testing of the client.

**Cause.** A first write was refused only if its handle had read an older generation. glibc takes the end from `fstat`, for which the kernel names no handle, so that did not count.

**Fix.** A handle on an older generation that has been asked for its size, or whose caller's flags cannot be seen, may not overwrite or cut off bytes that have been added since. Nor may one whose task has an older read-only handle, which a second round of testing showed. That gets `ESTALE`, and fails its task. Counting each `fstat` as a read was rejected, since Python makes one in every `open`.

**Tests.** `calls writes::an_older_handle_spoils_nothing_that_was_added_since_it_was_opened`.

**Cost.** A program that means to overwrite such bytes must take a lock first, or open the file again.

**Reproducers.** `client/append-at-an-old-size-overwrites-a-commit.sh`.

**Later finds, now fixed.** `append-at-a-read-handles-old-size-overwrites-a-commit`.
