# A FIFO served as a flag

**How it showed.** It was suspected that `mkfifo` fires a directory whose `after` names it, although nothing was written.

**It is no bug.** `touch` does the same, and a script on a disk that waits with `test -e` goes on for either. So it is for a file's `after`, and for `weir wait`.

**Test.** `commits declared::a_fifo_is_as_good_a_flag_as_an_empty_file`.
