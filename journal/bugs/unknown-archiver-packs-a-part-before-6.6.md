# Before Linux 6.6, an unknown archiver packs part of a growing file

A program that reads exactly the size that `lstat` gave gets that part of the file, with no error.

**Found by** an audit of the limits that the manual and the journal admitted.

**Cause.** The error is given in `close`, and depends on the kernel's passing reads on exactly. See [the fix for later kernels](size-so-far-cuts-an-archive.md).

**Open.** No fix was built. Those kernels read a committed file through the page cache, in whole pages and ahead of the program. So a program that stops at the size so far sends the same requests as one that reads on.
That leaves the `lstat`, which is the same call as that of `ls -l`: to hold or refuse it would hang or fail every listing. To pass the cache by would end `mmap` of those files there.

**Test.** None. It would have to run in the guest with Linux 6.1.
