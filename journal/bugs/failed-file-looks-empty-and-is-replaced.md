# A failed file looked empty, and a write at its start replaced it

`h5py.File(f, "a")` after one failed task erased two earlier tasks' datasets, and `dd conv=notrunc` left 4 bytes of 1 MB (`patch-of-failed-file-drops-the-rest`). Both exited 0.

**Cause.** `fstat` gave 0 to the writing step, and a first write at offset 0 started an empty generation.

**Fix.** `fstat` gives `EIO`, and only truncation to nothing replaces the file. Where `stat` must work, for `ls -l` and the writing step, it shows at least 1 byte. A step that polls gets `EIO` in place of that: a first version showed it 1, which ran ahead of the writer.

**Test.** `handles failed::`.

**Cost.** A program that rewrites a failed file without truncating it gets `EIO`, unless it is a retry.
