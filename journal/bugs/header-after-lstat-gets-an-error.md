# Reading a header after `lstat` gets an error

**Open.** Outside `weir run`, or in the writing step, Python calls `lstat` on a growing file that is still under 64 KiB. `Path.resolve`, and `glob` of a plain name, both do. If it then reads no more than
was there, its `close` gets `EIO`.

**Cause.** Those are the very calls of [an archiver that packs a part](size-so-far-cuts-an-archive.md). An error for both was chosen over a short archive.

**To avoid it,** run the reader as a task of another step, or `weir wait` for the file first.

**Test.** `a_header_can_be_read_after_the_path_was_resolved`, which is expected to fail.
