# Python got a short record in the middle of a file

**How it showed.** A tester of real programs called `lstat` on a growing file outside `weir run`, and then read it with `os.read(fd, 4096)`. One read was short, and all later records were out of line, with status 0.

**Cause.** A read of the size of Python's buffer is [cut at the size that `lstat` gave](size-so-far-cuts-an-archive.md), to show whether the program stops there. An unbuffered read of that size was cut too.

**Fix.** One that fills a new `bytes` object is not a buffer's, and is left whole.

**Test.** `answers reads::an_unbuffered_read_of_a_buffers_size…`, and for what is left, `an_unbuffered_readinto…`.

**Open.** After such an `lstat`, an unbuffered `readinto` of exactly 4, 64 or 128 KiB still gets one short count. So does `os.read` where the server may not see the caller's memory. It looks the same as a buffer's refill,
and without the cut, an archiver that weir does not know packs a part with status 0. `weir wait` for the file first.
