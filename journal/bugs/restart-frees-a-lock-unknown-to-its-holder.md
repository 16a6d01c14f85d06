# A holder outside `weir run` wrote on after its lock was freed

**How it showed.** A tester with the promise check killed and restarted a server during `flock FILE COMMAND`. Another node took the lock and updated a counter, and the command then wrote over that with status 0.
After a long pause, so did a `weir run` that the command started.

**Cause.** Only the server's memory knew who had lost a lock, and tasks were not checked against that.

**Fix.** While such a process holds an exclusive lock, it has a mark in its soft `RLIMIT_RSS`, which Linux does not enforce. A new server looks for marked processes, and gives them and their descendants `EIO`. Tasks below the holder of a lost exclusive lock get it too.
A first version also refused them for a shared one, and read `/proc` in every call on the node while such a holder lived. A review found both, and each process is now looked up once for each loss.

**Test.** `handles locks::a_holder_outside_a_task_is_refused_after…` and `a_task_that_is_started_under_a_lost_lock…`.

**Cost.** Six system calls for each such lock, and a look at all processes when a server starts. A shell that held one at the crash can use that mount no more.

**Open.** A child that has inherited the lock is not refused once the process that opened the file has exited: `a_child_that_is_left_a_lost_lock_is_refused`, which is expected to fail. A restart also misses a shared lock's holder, one with a real limit on resident memory,
and one that the server's user may not mark. A task that is started under a lost shared lock is not refused. By reading, nor is a child whose parents `/proc` failed to show at its first call. Take the lock inside `weir run`.

**Left to try.** Finding the heirs by their descriptors of the locked file.
