# `sendfile` beside a write gives zeros

Of 200 copies of a file that the same task was writing, 28 to 100 had zeros.

**Cause.** The kernel pads the last page, and a write raised the size over that padding. A ring's false size did the same.

**Fix.** A write drops the page before it returns. A read-only handle never shares a node id with a ring. With the first alone, 1 of 200 copies had zeros, and with both none of 600, on a loaded machine.

That leaves a copier that has taken the page, and is held up for a whole write before it reads the size. So the library cuts the count of `sendfile` and `splice` to the size that the kernel has before the call,
as the kernel itself does for `copy_file_range`.

**Test.** `handles sizes::sendfile_beside_its_tasks_writes_gives_no_zeros`, and for what is left, `…_without_the_library`.

**Open.** Without the library that window remains. It is known from reading the kernel, and has not been seen. The copier sends no request for a cached page, and the kernel drops that page before the write
reaches the server, which so cannot mend it. Refusing short pages would close it, but makes `cp` of an open file fail, and a mapping of its last page give `SIGBUS`.
