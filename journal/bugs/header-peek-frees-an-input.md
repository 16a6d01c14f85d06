# A buffered look at a header freed a file

Python's `open().read(80)` freed an `until-read` file of 43 kB.

**Cause.** weir gave every file an `st_blksize` of 64 KiB, and libraries fill a buffer of that size.

**Fix.** Files under `until-read` have 4 KiB. A program that chooses a larger buffer by itself has, to weir, read what fills it.

**Test.** `tasks freeing::a_buffered_look_at_a_header_frees_nothing`.

**Cost.** C's and Python's streams make smaller calls on those files.
