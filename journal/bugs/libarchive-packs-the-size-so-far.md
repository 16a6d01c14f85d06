# libarchive packed the size so far

**How it showed.** A tester of real programs packed a growing file with Python's `libarchive`, outside `weir run`. The archive held a part, with status 0.

**Cause.** That library was known only as `bsdtar`, and [the guard for unknown archivers](size-so-far-cuts-an-archive.md) did not stop it.

**Fix.** A `stat` with an address in libarchive near the top of its stack waits for the commit, in any program. That needs a server that may look at the caller.

**Cost.** A `stat` of a growing file by a program that polls reads that program's memory map. `statx`, as in `ls`, does not.

**Test.** `readers reads::libarchive_waits_for_the_final_size_in_any_program`.
