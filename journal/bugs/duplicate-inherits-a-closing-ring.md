# A `pwrite` through a duplicate went to another thread's file

Three threads each wrote a file of their own, through short-lived duplicates. All three files committed with each other's bytes, and status 0. Found by independent testing. The library had this fault before threads [took turns](../rings-beside-threads.md).

**Cause.** The kernel frees a number before the server hears of its `close`. The library tells a new file under that number by its lack of a mark, but the duplicate of a file that has had a ring is marked too. `pread` and `pwrite` take no turn, so nothing else stopped them.

**Fix.** No ring serves them while a call that closes or replaces their descriptor is under way.

**Test.** `calls library::a_duplicate_that_gets_a_closing_number_writes_to_its_own_file`.

**Open.** The library does not see a raw `close` or `dup2`. If another thread uses a duplicate under that number before that call has returned, a `pread` or `pwrite` can still reach the old file. This is reasoned from the same cause.
