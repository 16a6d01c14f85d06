# A store's copy kept a file whose name a pipe had taken

**How it showed.** After `rm z/a; mkfifo z/a`, `weir wait --saved` gave 0, and the copy of the store still had the old `a`.

**Cause.** A name that was in use again was left to its successor, but a pipe is never saved.

**Fix.** A pipe does not count as a use of the name.

**Test.** `saving edits::so_is_a_file_whose_name_a_pipe_has_taken`.
