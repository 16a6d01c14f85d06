# A holder outside `weir run` wrote on after its lock was freed

**How it showed.** A tester with the promise check killed and restarted a server during `flock FILE COMMAND`. Another node took the lock and updated a counter, and the command then wrote over that with status 0.
After a long pause, so did a `weir run` that the command started.

**Cause.** Only the server's memory knew who had lost a lock, and tasks were not checked against that.

**First fix.** An exclusive lock's holder had a mark of its process id in its soft `RLIMIT_RSS`. A new server looked for marked processes, and walked `/proc` from each caller to find them.
That missed an orphan, a shared lock's holder, [a job with a memory limit](lost-lock-goes-on-under-a-memory-limit.md), and [a child whose parents could not be read](failed-proc-read-clears-a-lost-locks-child.md).

**Fix.** The mark names the mount and the node's incarnation, and so means the same on every process that inherits it. A caller with an earlier incarnation's mark gets `EIO`. Shared locks set it too, and where it cannot be set the lock gets `ENOLCK`.
The file's opener is marked, with the caller and those between them, or a subshell that ran `flock 9` would have none. A holder loses its mark with its last lock, unless it had inherited it.

**Test.** `handles lost_locks::`.

**Cost.** About eight system calls for a process's first lock, and three for each process's first call in an incarnation. A shell that held a lock at the crash can use that mount no more, nor can a daemon that was once started under one.
Each mount needs a limit of its own, so a process can be under locks in two mounts at once, or in one under Slurm.

A worker that was started before the lock has no mark, and is [found by its parent's](older-worker-writes-under-a-lost-lock.md).
