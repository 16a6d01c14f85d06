# When a task fails, and when its files commit

With default settings a part of a file could pass for the whole in about twenty ways. The plainest: kill the writer of `in` during
`cat in > out`. `cat` gets `EIO`, closes `out`, and exits 1; the close had already committed it. Each earlier fix had been a guess about one
program. They are now rules, in `weir-tasks`, which has no I/O.

## An error fails the task

Every error leaves the mount through one function, which logs it. That function now fails the caller's task too, before the reply is sent, so
no `close` can overtake it. A ring never gives an error of its own: it closes, and the mount meets the same one.

| Question | Chosen | The other way |
|---|---|---|
| Fail its files at once, or when they would commit? | At once: the next step's readers stop early, and memory is freed | A failed task could still write its log into the mount |
| An error on its own output | Fails that file alone, so `prog > f \|\| prog > f` can succeed | One failed attempt would fail the task's other files |
| An interrupted `open` or listing | Fails the task, like a read. `timeout 5 cat in > out; true` would commit an empty file | Only reads and writes |
| Outside `weir run` | Only the files that the process is writing then | Taken literally, a shell that once met a failed file could never write again, and has no step to say `handles_errors` |
| `weir run -- cat in > out`, where the shell opened `out` | The file fails with any task that has written to it | It belonged to the shell alone, and committed |

## A refusal that a read-only disk would give

Open MPI's ranks make lock files beside a file that they only read, and do without them where they cannot. In a directory that had fired, that `EPERM` failed every rank.

| Option | Verdict |
|---|---|
| Let the name in, and hide it from listings | Another kind of entry in the log, and a late member would be taken for a side file |
| Know lock files by their names | A guess about one program |
| The refusal never fails a task | A writer's late member would be lost with status 0, as the outside check once found |
| It spares a step that the rules list as a reader, where they name another writer | Chosen. The pipeline file says that this step's outputs are elsewhere |

A name with a file rule that is no input of the step may be its output, and still fails it. We expected an input with two names to be of this kind too, since SQLite opens for writing before it falls back to reading. That `open` is not refused.
What is left: a reader that puts an unruled result into its fired input directory, and ignores the error, now exits 0 without it.

## Signals

The server used to attach with `ptrace` and swap `EINTR` for the kernel's restart code, which Yama forbids. Without `SA_RESTART`, stdio dropped a
buffer at each tick of a timer and `fclose` returned 0. Now only signals that ask a program to end, and those that its step lists, end a wait.
Three exceptions were found while building it:

- **Locks.** `flock -w` times out by `SIGALRM`, as on a disk. The kernel turns a lock's `EINTR` into its restart code itself, so any signal may end that wait.
- **Another thread's `exit`.** It reaches a waiting thread as `SIGKILL`, and a healthy program with a prefetching thread would have failed. A kill
  from outside is in the process's set of pending signals, and this one only in the thread's.
- **`pthread_cancel`** is a handled signal. An existing test hung until it was let through.

A ring's wait cannot tell which signal woke it. Ignoring them all would lose a Ctrl-C in the 20 ms before the mount takes over, so the library
blocks all but the step's own for the length of the sleep, and reports an `EINTR` with an `ioctl` before it returns.

## The early commit of a file with no rule

The waiter may be on another node. A flag in the log would cost an entry and outlast the waiter: after `timeout 1 cat f`, a later close would
commit a file that nobody wants. The waiter tells the home every 100 ms instead, and the home believes it for 250 ms.

This rule can still publish half a file: a reader that is waiting gets whatever a crashing Python closes. The same programs on a disk would too.

## Deaths that look like a close

| The writer | Why it was missed | Now |
|---|---|---|
| is killed just after `pthread_join` | The joined thread closes the files, and `/proc/TID/task/TID/stat` has its own status, 0 | `/proc/TID/stat` has the process's, since Linux 5.17 |
| holds only an untouched mapping | No request shows it | A `close` of a read-write handle looks in `maps`, unless the rule is `"exit"` |
| holds only an io_uring's fixed file | No FLUSH comes at its death | A write after the last `close`, or a late RELEASE, has the process looked at |
| is not dumpable | Its status reads as 0, so even healthy ones were failed | The file is in doubt until the status is known, or its task exits 0 |

Looking at the process at every RELEASE would be simpler, but `echo x > f; exit 1` would then commit or fail by a race. `weir run` is no help with
a hidden program: the same check refuses it.

What is left, before Linux 6.15 only: a process that is not the task's command, whose status was never visible, and whose task exits 0. That is a hidden
program that exits non-zero, or one that is reaped before the kernel releases its mapping or ring. Failing those files would fail healthy programs too.

## Callers

Out of descriptors, the server could not open `/proc`, took imaging tasks for strangers, and let 46 of them list 3 of 16 files. Waiting for a
descriptor can deadlock, since the waiting tasks hold them all, and an error alone is no good, since Python's `glob` swallows it. So descriptors
are kept in reserve: past a quarter of the limit processes are watched by polling, and past seven eighths `weir run` is refused. A caller that still
cannot be seen gets `EIO`, and its task is found by the tag in its resource limits, which takes no descriptor to read.

With `"exit"` as the default, a closed file kept its writer's two descriptors open until the task ended. They are now closed when the process does.

## Two tasks, one file

A task that appended to another's growing file was told 0, the other failed, and its retry started from the last committed version: the append was gone
and everything exited 0. Waiting for the other task could deadlock. The first now has the log forget the file's author before it succeeds, so a failure
stays visible to retries, and a generation that replaces such a failure has no author either.
