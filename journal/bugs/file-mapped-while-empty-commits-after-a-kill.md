# A file that was mapped while empty committed after its writer was killed

**How it showed.** A writer mapped a new file, closed it, gave it its size, and was killed. A file of zeros committed. Found by independent testing of kernels and mappings.

**Cause.** `close` looked for a mapping only if the file had bytes.

**Fix.** It looks whatever the size.

**Tests.** `calls small::a_file_that_was_mapped_while_empty_fails_with_its_writer`.

**Reproducers.** `kernels/file-mapped-while-empty-commits-after-a-kill.sh`.
