# Files that were nearly all spilled were lost in a crash

**How it showed.** 96% of the bytes were on disk, and most files were lost.

**Cause.** A copy is indexed only when all of it is on disk, and the rest waited its minute.

**Fix.** The rest of a whole copy that is mostly spilled follows after 3 s.

**Tests.** `copies on_disk::files_that_are_mostly_spilled_are_finished`.

**Cost.** A few more bytes are written of files that are freed soon after.
