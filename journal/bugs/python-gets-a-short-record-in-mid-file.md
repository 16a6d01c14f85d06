# Python got a short record in the middle of a file

**How it showed.** A tester of real programs called `lstat` on a growing file outside `weir run`, and then read it with `os.read(fd, 4096)`. One read was short, and all later records were out of line, with status 0.

**Cause.** A read of the size of Python's buffer is [cut at the size that `lstat` gave](size-so-far-cuts-an-archive.md), to show whether the program stops there. An unbuffered read of that size was cut too.

**Fix.** A read is cut only if a buffered file object on the caller's stack has its destination as its buffer. A first fix spared only reads into a new `bytes`, and missed `readinto`. Both were run on Python 3.6 to 3.13.

**Second fix.** Where the server may not see the caller, as under Yama outside `weir run`, an unbuffered read of exactly 4, 64 or 128 KiB after such a `stat` still got one short count.
An archiver's `lstat` and buffered `read(size)` send the same requests as a `stat` and an unbuffered `read(4096)`. Without the cut the first packs a part with status 0, and a wait in `stat` would hang every monitor.
So such a read now gets `EIO`. Only a refill that is seen is cut, and the check for a program that skips the rest of a cut read has gone.

**Cost.** There, a buffered binary read across that size gets `EIO` too, although it would have gone on to the end. `weir wait` for the file first.

**Test.** `readers reads`: `an_unbuffered_read_of_a_buffers_size…`, `an_unbuffered_readinto…` and `a_hidden_programs_unbuffered_read…`. `commits interpreters::a_read_that_may_or_may_not_refill…` needs no Yama.
`programs old_kernels::an_unseen_read_after_a_look…` runs under it, in both guests.
