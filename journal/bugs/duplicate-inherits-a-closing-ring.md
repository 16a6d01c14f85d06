# A `pwrite` through a duplicate went to another thread's file

Three threads each wrote a file of their own, through short-lived duplicates. All three files committed with each other's bytes, and status 0. Found by independent testing. The library had this fault before threads [took turns](../rings-beside-threads.md).

**Cause.** The kernel frees a number before the server hears of its `close`. The library tells a new file under that number by its lack of a mark, but the duplicate of a file that has had a ring is marked too. `pread` and `pwrite` take no turn, so nothing else stopped them.

**Fix.** No ring serves them while a call that closes or replaces their descriptor is under way.

**Test.** `calls library::a_duplicate_that_gets_a_closing_number_writes_to_its_own_file`.

**A raw `close`.** The library does not see one, so the same happened after it. Beside threads, a `pread` or `pwrite` now asks the kernel for its descriptor's FUSE inode and flags, unless [its step declares](../rings-beside-threads.md#raw-system-calls) that it makes no such call.
So does a lock that is taken again. The test is `so_does_one_that_gets_the_number_of_a_raw_close`.
