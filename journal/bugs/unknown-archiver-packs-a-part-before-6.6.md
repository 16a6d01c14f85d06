# Before Linux 6.6, an unknown archiver packs part of a growing file

A program that reads exactly the size that `lstat` gave gets that part of the file, with no error.

**Found by** an audit of the limits that the manual and the journal admitted.

**Cause.** The error is given in `close`, and depends on the kernel's passing reads on exactly. See [the fix for later kernels](size-so-far-cuts-an-archive.md).

**Open.** Not tried. Every `lstat` would have to wait, which hangs `ls -l`.

**Test.** None. It would have to run in the guest with Linux 6.1.
