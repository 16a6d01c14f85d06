# h5py and gfortran could not write a freed name again

**How it showed.** A tester of real programs ran a second night. `h5py.File(f, "w")` and gfortran's plain `open` failed on last night's freed names.

**Cause.** Both open for reading and writing, and call `fstat`. That gave an error, since [a size of 0 had lost data](failed-file-looks-empty-and-is-replaced.md).

**Fix.** `fstat` gives a freed file's real size, and reads still get `ENODATA`. gfortran's write at offset 0 starts it afresh. It then fails at a read or a `close`, unless it has covered the old size or been cut.

A first version let any program do so. A review of it rewrote a header, went to the end and added records, and committed a file without the old ones (`update-of-a-freed-file-commits-without-its-old-records`). gfortran keeps the size that it was first told.

**Open in 0.8.0.** On a failed file, h5py's `"w"` still fails its task, unless that is a retry. No fix is possible: an error from `fstat` and then `O_TRUNC` is also what a program does that starts afresh when it cannot load its results. Remove the file first.

**Test.** `commits errors`: `a_freed_name_can_be_written_over_without_o_trunc_but_not_patched`, and `h5py_can_replace_a_failed_file` in 0.8.0.

**Fixed in 0.9.0,** which [undoes nothing for a retry](../undoing-nothing-for-a-retry.md). The step that wrote a failed file may `fstat` it, so h5py's `"w"` works. The test is `commits errors::h5py_can_replace_a_failed_file`.
