# `mkdir` of a bad address crashed its program

**How it showed.** pjdfstest ended with a segmentation fault, after the library had begun to [tell the server of each `mkdir`](slowed-node-queues-mkdirs.md).

**Cause.** The library read the path before the kernel had checked it.

**Fix.** It first has the kernel read the path, as the name of an attribute of `/`. A bad one, or one of over 255 bytes, goes straight to `mkdir`.

**Test.** `programs suites::pjdfstest`.

**Cost.** One more system call for each `mkdir`.
