# A buffered look at a header freed a file

Python's `open().read(80)` freed an `until-read` file of 43 kB.

**Cause.** weir gave every file an `st_blksize` of 64 KiB, and libraries fill a buffer of that size.

**Fix.** Files under `until-read` have 4 KiB.

**Test.** `tasks freeing::a_buffered_look_at_a_header_frees_nothing`.

**Cost.** C's and Python's streams make smaller calls on those files.

**As declared.** A program that chooses a buffer as large as the file frees it with one look: `commits declared::until_read_counts_what_fills_a_programs_buffer`. Its calls are those of a program that
uses every byte, so no fix is possible. Do not list such a step among the readers of an `until-read` file.
