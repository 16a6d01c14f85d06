# A directory that fired after itself aborted a server

**How it showed.** A directory's `after` rule named a symbolic link to that directory. A reader's listing overflowed its server's stack.

**Cause.** A wait for a directory also waits for its prerequisites, to learn if one fails, and so recursed.

**Fix.** Each directory's prerequisites are awaited in a task of their own, which knows the directories that wait for it. A circle gives an error.

**Test.** `a_directory_that_is_to_fire_after_itself_gives_an_error`.
