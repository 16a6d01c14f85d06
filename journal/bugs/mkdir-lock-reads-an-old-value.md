# Under a `mkdir` or `O_EXCL` lock, a task read an old value

**How it showed.** A tester with the promise check had two running tasks update a counter under such a lock in another folder, and cut one link. The second overwrote the first's update, and both exited 0.

**Cause.** Only `flock` and `fcntl` brought a task's views up to date.

**Fix.** Making a folder, a link or a file with `O_EXCL` does too, if a name has ever left that folder. Otherwise nobody can have held it as a lock. Files that are open already stay on their generations, so open them after taking it.

**Test.** `handles as_root::a_name_that_serves_as_a_lock_renews_its_makers_views`.

**Cost.** One more round trip for each `mkdir` and `symlink`. In a folder that has lost a name, any of these calls adds one for each folder that the task uses next. `cp` and `tar` create with `O_EXCL`. On a busy machine, opening files in 40 folders after each `mkstemp` and rename took 38 to 62 ms a round, against 22 to 23.
