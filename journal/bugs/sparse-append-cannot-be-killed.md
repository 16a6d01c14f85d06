# An append to a huge sparse file read every zero

Reproducers: `sparse-append-cannot-be-killed`, `append-to-sparse-file-never-ends`.

**How it showed.** The writer outlived SIGKILL, and each such append took a thread of the server for days.

**Cause.** The copy for the new generation read holes a MiB at a time, and never yielded.

**Fix.** It yields after each MiB, and after one of zeros asks a holder where the hole ends.

**Test.** `an_append_to_a_huge_sparse_file_ends`.

**Cost.** A holder's answer has a new field, `hole_end`.
