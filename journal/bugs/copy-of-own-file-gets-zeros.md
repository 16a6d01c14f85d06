# `sendfile` beside a write gives zeros

Of 200 copies of a file that the same task was writing, 28 to 100 had zeros.

**Cause.** The kernel pads the last page, and a write raised the size over that padding. A ring's false size did the same.

**Fix.** A write drops the page before it returns. A read-only handle never shares a node id with a ring. With the first alone, 1 of 200 copies had zeros, and with both none of 600, on a loaded machine.

**Test.** `handles sizes::sendfile_beside_its_tasks_writes_gives_no_zeros`.

**Open.** By reading the kernel, a window is left: a copier that has taken the page, and is held up for a whole write before it reads the size. It has not been seen since. Refusing short pages would close it, but makes `cp` of an open file fail, and a mapping of its last page give `SIGBUS`.
