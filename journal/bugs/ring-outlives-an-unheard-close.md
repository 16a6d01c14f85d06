# A reader got the bytes of the last file that it had closed

A listed reader with one thread read a band of each small file in a ruled directory. For 79 of 200 files it got the previous file's bytes, with status 0. Found by independent testing, before 0.12.0 was released.

**Cause.** A ring belongs to a descriptor's number, and the FLUSH of a `close` ends it. A file that has been opened ahead sends none. Only files that bypass the page cache had rings, until [those inside it](../rings-beside-threads.md) got them too.
Files that were opened ahead were then judged fit by a default. So was any handle without a FLUSH that had been moved to a newer version.

**Fix.** A handle notes what the kernel was told as it was opened, and no ring is lent on one that sends no FLUSH.

**Test.** `handles shelf::a_taken_file_gives_no_bytes_of_the_last_that_had_its_number`.
