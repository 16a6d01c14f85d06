# A large buffer leaves bytes behind

**Found by** independent testing, before release 0.12.0. Release 0.11.0 and a plain folder gave whole files.

**How it showed.** A program with threads wrote 40 records through stdio, each as 64 bytes and then 65,472, and called `_exit` without `fflush`. Its file committed 516,096 bytes short. If it forked a child that called `exit`, those bytes were written twice.

**Cause.** Such records leave nothing in glibc's own buffer, so the program never needed to flush. A [lent buffer](../larger-calls.md) was emptied only by a call of a multiple of 8 KiB, or of 256 KiB or more.

**Fix.** Any call of 8 KiB or more empties it. A shorter call always leaves something in the small buffer too.

That left one route. A loan can end at any offset, and the small buffer then fills from there. After 3,000 calls of 100 bytes, one of 20,000, padding to 1 MiB and `_exit`, the file committed 7,680 bytes short.
So in a process that has had a loan, such a call also empties the small buffer of any stream that could borrow.

**Test.** The `record` case of `a_writer_holds_nothing_back_once_it_is_slow_or_writes_whole_buffers_or_exits`. The second route has none.
