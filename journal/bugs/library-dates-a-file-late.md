# With the library, a file's time was up to 40 ms after its last write

**How it showed.** A tester of ordinary programs wrote one file in small pieces, and then another while the first was still open. The first ended up the newer.

**Cause.** The server dated the file when it took the bytes from the ring.

**Fix.** The library notes the time of each write in the ring, and the server goes by that.

**Test.** `handles sizes::a_file_is_not_dated_after_one_that_was_written_later`.

**Cost.** Each write through the library reads the clock, which is a system call only where the kernel's clock source needs one. [Pairs at 4 KiB](../what-the-fixes-cost.md#080) are about 9% slower, with the release's other fixes.
