# Without the library, a directory's lock had a holder on each node

Two updates under `flock DIR` left a counter at 1. Every run of the outside check failed by it, with 40 to 170 pairs of holders.

**Cause.** The kernel tells a FUSE server nothing of a directory's lock. `fuse_dir_operations` in `fs/fuse/dir.c` has no `flock`, so the system call in `fs/locks.c` goes straight to `locks_lock_file_wait`.
The server can neither delay nor refuse it. `RELEASEDIR` does not say afterwards that there was a lock, since only `fuse_file_flock` sets that flag.

**Fix.** Such a lock is refused as soon as it shows. While a directory is open, each use of a name by its opener or a descendant looks in `/proc/PID/fdinfo`, and gets `ENOLCK` if that shows a lock which the library has not announced.
That fails its task. A task's open directory is also looked at after 0.1 s, 0.3 s and so on, so that a holder which uses no name fails too.
The library announces a lock before it asks the kernel, and `fdinfo` names the process that took each, so a child that has inherited one is let through.

| Other way | Why not |
|---|---|
| Take the lock in the catalog at its holder's first use of a name | It was so until 0.12.0. Updates in the mount took turns, but `flock -n` let a second instance run, and nothing kept apart what two holders did elsewhere |
| Fail only the later of two holders | The first may have come and gone before the second is seen, and a pipeline that passes its trial would fail on a busy night |
| Take the lock in the catalog at each `open` of a directory, until it proves unlocked | Reasoned. Go and Java list a directory through such an `open`, so all their listings would take turns across the cluster |
| Have a helper process hold the kernel's lock while another node has it | Reasoned. It needs that same entry in the log for each `open`, and a streamed listing has an inode that no helper can open |
| Trap `flock` with seccomp | It needs `no_new_privs`, which ends `sudo`, `fusermount` and setuid container runtimes in every task |

**Cost.** `flock DIR` fails outside `weir run`, under `--no-preload` and in static programs, even on one node. Lock a file. A look in `/proc` is made for each name that a process uses while it has a directory open that it has not listed.

**Tests.** In `handles locks`: `a_directorys_lock_is_refused_without_the_library` and the three after it.

**Open.** A holder that uses no name in the mount is not stopped outside a task, nor in one if it lets go between two looks. A lock on `dirfd` after `readdir` is not looked for. By the kernel's source above, only polling can find these.
`outside_a_task_such_a_lock_is_refused_at_once` is marked as known to fail.
