# A failed file looked empty through an open handle

**How it showed.** A reading of the code found it. A task emptied a shared file and was killed, and another lock holder's `fstat` went on giving 0. `copy_file_range` from a read-write handle on a failed file gave 0 bytes and no error.

**Cause.** Only `stat` on the name [showed at least 1 byte](failed-file-looks-empty-and-is-replaced.md). The kernel cuts such a copy to the size that it was last given, and asks for no other.

**Fix.** Every size that the kernel is given for a failed file is at least 1, so the read comes and gets `EIO`.

**Test.** `handles failed::a_handle_does_not_show_a_file_as_empty…` and `a_copy_within_the_kernel…`.
