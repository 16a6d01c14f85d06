# A Python that weir did not recognise passed a part off as the whole

**How it showed.** With an interpreter named `platform-python`, or a free-threaded 3.14, an exception inside `with` committed half a file, and `tarfile` packed the size so far. The manual promises otherwise.
In 3.15 a field of the thread's state had moved. A check of the fix found that 3.6 committed half under any name.

**Cause.** Python was known by the name of its program, and finding nothing in its memory was taken to mean that nothing was there. 3.6 aligns objects to 8 bytes, and only multiples of 16 were tried.

**Fix.** [It is known by its symbols](../knowing-python.md), which also say whether weir can read it. If not, its closes wait for its end, and its `stat` for the commit.

A Python that was started as `ld.so python3`, as relocated bundles do, was still missed, since its program is the loader. For that program the mapped files are now searched.

**Test.** `commits interpreters`, with copies of the system's Python whose symbols have been changed.

**Cost.** In such a build, `"close"` commits as late as `"exit"`, and a monitor needs `poll`.
