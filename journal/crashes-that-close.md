# Crashes that look like a clean close

Under `"exit"` and `bytes`, all seven crashes that I tried failed their files at the first run. Under `"close"`, a kill after `mmap` did too.
gfortran's `error stop` and Python's exceptions committed half a file, because both close their files before the process ends.

| Option for `"close"` | Verdict |
|---|---|
| Hold every commit briefly, to see whether the writer is about to die | Reasoned. It delays every healthy commit, and Python takes longer to exit than a commit takes |
| Look for `exit` on the caller's stack at each `close` | Reasoned. It adds a read of the caller's memory map to every file |
| The preloaded library notes a non-zero `exit`, and keeps the mount's files open from then on | Built |

With the last, the kernel closes the files a moment later, and the server sees the status as for any other death. A healthy
program pays one load in `close`. It catches `error stop`, and should catch any other exit handler or static destructor. It also means that a file
which an exit handler writes and closes after `exit(1)` fails.

Python closes its files before it calls `exit`. Inside `with`, nothing outside the interpreter differs from a healthy close, and
holding files whenever the interpreter is finalizing would delay healthy commits. So Python still needs `"exit"` or `bytes`.

## What the other suites found

Every writer that I tried gave the same bytes as on disk at the first run, as did fsx and fio. The rest found two faults:

- **pjdfstest:** a task that wrote a file saw its `ctime` change at the commit, since its own view took only `mtime` from the last write.
- **Random calls against a disk:** open a committed file for writing, unlink it, write: `EIO`. A handle starts its generation at the first
  write, and by then there was no name to log one under. It now gets scratch space that is never logged.

I had assumed that a pipeline with no directory rule never gives `EXDEV`. With a file rule of `**/b` it does, between a folder and
its own subfolder, so the random test uses `*/b`.
