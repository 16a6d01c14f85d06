# What size to tell a reader of a growing file

## The problem

I ran 113 ways of reading against a streamed file of unknown size, on three nodes, and compared each one's output with
the same command on disk. The mount at the time (`f72c141`) gave every handle's first `fstat` a stand-in of 2^62.

| | Whole | Failed by `weir run` | Error | Hung | Silently wrong |
|---|---|---|---|---|---|
| Stand-in for all but `wc` and `tail` | 80 | | 22 | 1 | 10 |
| By whose code called, and failing tasks afterwards (f69eea6) | 102 | 7 | 4 | 0 | 0 |
| Today, with two more ways | 115 | | 0 | 0 | 0 |

I had expected only `stat`-then-read to be silent. Three of the ten were the stand-in's own doing:

- `int n = st.st_size` made 2^62 into 0, so two programs read an empty file and exited 0.
- `grep` asked `SEEK_HOLE`, found a "hole" before 2^62, called a text file binary and exited 0.

The errors were not all harmless either. `tar c` set out to pad its archive with 4 EiB of zeros, rsync wrote until it met
the test's file size limit, and Java's `transferTo` looped for ever.

## Who gets the stand-in

Waiting for the real size is always right, and costs only the overlap. But C's stdio, Python and gfortran call `fstat` in
every `open`, so if all wait, almost nothing streams.

| Option | Verdict |
|---|---|
| Stand-in for all, with a list of names that wait | Built first. An unknown program is lied to: the first row above |
| Wait for all, with a list of names that stream | Reasoned. Every user's own C or Fortran program stops streaming |
| Hook `fstat` in the preloaded library | Reasoned. It misses Go, and answers would differ without the library |
| Look at whose code made the call | Built |

`/proc/<tid>/syscall` gives the stack pointer, and glibc's wrapper is a leaf, so the return address is within four words
of it. If that lies in libc, libgfortran, Python, Perl or `libjava`, the caller is opening the file. Anything else meant
to ask, and waits. `statx` (Rust, Node) and Go's raw calls are always meant. Names are left only to let `cat` and its like
keep streaming, so a renamed program loses overlap and nothing else. A test runs `wc`, `tail` and `tar` under other names.

The price: a program with its own `open`, `fstat` and `read` loop now waits for the commit. `grep` is one.

What cannot be told apart: static C, where stdio and the program are one mapping; Python's `os.fstat` from its `open`; and
gfortran's `inquire(size=)`, which repeats what its `open` was told. They get the stand-in, whose low 32 bits are now
2^31 - 4096. I first thought of -4096, but Fortran allocates an empty array for a negative size and carries on.

## Only code that is known to be opening

The file that holds the return address proved too coarse. After `setvbuf`, glibc's first `fstat` is `fseek`'s, and `ftell` printed the
stand-in. `os.fstat(os.open(p, 0))` printed 2^63 - 1. And where Yama hid the stack, every unknown program got the stand-in.

| Caller | Options | Chosen |
|---|---|---|
| glibc | Refuse the `fstat`: `fseek` then falls back on `lseek`, and the buffer on `BUFSIZ`. But `errno` is left set after a good `getline`. Or resolve the address | The address must lie in `_IO_file_doallocate`, which is exported. That also tells a static program's stdio from its own calls, unless it is stripped |
| Python | Symbols: Debian's build is stripped and inlined. Unwinding, to see whether the frame that called `open` is still there: a look at every `open`, and still wrong for `mmap`. Or an error | `EINTR`. `FileIO` carries on after any error but `EBADF`, and `os.fstat` retries, so the second question waits. No false number is told. The price is Python's default buffer in place of 64 KiB, and an error for `os.stat(fd)` |
| gfortran | `INQUIRE` repeats what `OPEN` was told, and an error fails `OPEN` | The stand-in only in a step that polls. It calls `stat` first, so no other step gets that far |
| Perl, `java.io` | Every `open` calls `fstat`, so the first is that one | The same, except on descriptors 0 to 2, where `-s STDIN` printed the stand-in |
| `cat` and three more | By name: a program of one's own named `cat` was lied to | The name, and a text in the executable. `cp`, `dd`, `bzip2`, `pigz`, Ruby and the list of programs that wait are gone |

A monitor's `stat` of `/proc/PID/fd/N` once took the stand-in while that process waited in `SEEK_END`. The kernel keeps the answer that
arrives first and drops the older request's. Now a seek counts as the first question too.

**Under Yama.** `PR_SET_PTRACER` does not survive `fork`, and `/proc/PID/syscall` checks its reader at each read, so a passed descriptor is no use.
`weir run` is an ancestor, so a thread of it reads that line and a few words of memory when the server asks. Maps and executables need no such leave,
so the server still reads and remembers those, once for all tasks.

## Python's descriptors and gfortran's `INQUIRE`

The `EINTR` above made `os.path.isfile(fd)` say no, with status 0. An error that `isfile` would not swallow does not exist, and failing every task that does not read afterwards would fail a plain `open` and `close`.
What tells `open` from `os.stat` is its object: the top KiB of the stack points to a `_io.FileIO` that holds this very descriptor. Both a stripped, inlined Python and a plain build have it there. Without it, the call waits.

gfortran's `INQUIRE` makes no system call, so it cannot be made to wait. But a program that does not import `_gfortran_st_inquire` or `FSEEK` cannot see the size at all. Only those get the stand-in now.
One that asks `INQUIRE` only whether a file exists loses its overlap.

## Which readers need `poll`

Each of 122 ways of reading was run on a half-written file, and `/proc` showed whether it was blocked in a read or for a size.

| Followed the file in f69eea6 | Ways | Now |
|---|---|---|
| Yes | 37 | Still do |
| Yes | 14 | Do with `poll`: gfortran (2), `numpy.loadtxt`, `diff`, `zip`, `bzip2`, `pigz`, `zstd`, Java's `Files.copy`, anything after `test -e`, and four that go by `stat`'s size |
| Yes | 7 | Wait: `cp` (3), `dd skip=`, h5py, and static C that is stripped or calls `fstat` itself |
| No | 64 | Wait. Eight of them ended in an error then |

## What pollers pay

`weir bench stat` on an idle VM of 32 cores, three runs in turn. The second pair of rows has `--pollers 2400 --files 20 --seconds 8`, all on one node.

| `stat` a second | f69eea6 | Now |
|---|---|---|
| 4 pollers, with the library | 12.9 to 14.7 M | 12.2 to 17.3 M |
| 4 pollers, the mount alone | 17,400 to 21,300 | 17,000 to 21,800 |
| 2,400, with the library | 72 to 79 M | **8 to 44 M** |
| 2,400, the mount alone | 105,000 to 114,000 | **69,000 to 76,000** |

With 2,400 and the library, sizes trail by 1.7 to 1.8 s at p99, where they trailed by 0.8 to 0.9. I had taken the level result for four as the answer, and was wrong.
In a profile of 300 pollers on the mount alone, a fifth of the server's time went to reading each caller's name from `/proc`, to know an archiver. The name is kept for 300 µs, which serves four
pollers and not a crowd. Two thirds of that is opening the file, so keeping it open should help. That is not built, and the library's loss is not explained.

## Stopping at the size so far

Now `stat` in a task waits for the final size unless its step polls, and what follows is deleted (it is in f69eea6). It missed a size that was passed between
tasks, a `sendfile` or `mmap` that ended near the end, and outputs closed more than 5 s before the task's end. It failed a monitor that meant
to read the last safe bytes, 24 times out of 24. The same calls are right in one program and wrong in another, so only the user can say which it is.

I had held that `stat` on a path must answer at once, so that the only defence was to notice afterwards. The mount kept the last four sizes that
it told a task of each file, and compares them with where the task's furthest read ended.

- **An error from `close`** would reach programs outside `weir run` too. But a follower that reopens the file for each new
  piece stops at a told size every time, and is right to. So the verdict waits for the task's end.
- **Outputs** are closed before that end. One that is closed in doubt is held until the task reads on or ends. With no limit, one
  false doubt would stall an all-night task's outputs for good, so the hold ends after 5 s.
- **Buffers** hide the stop: Python's `read(n)` reads up to 64 KiB past n. I guessed that glibc did the same, and missed
  `fread` until I allowed for 8 KiB too. A read of one of those sizes that covers a told size, by the process that was told, counts.
- **Cutting that read short** at the told size would tell exactly whether the program wants more. Not built: an unbuffered
  64 KiB read looks the same, and is promised its full count.
- **A size of 0** leads to no read at all, so opening and never reading counts. C++'s `file_size` after the open showed that the
  order of the two must not matter.
- **Callers that wait for the commit** would then read through the page cache, unseen. They get a node id of their own.
- **Busy pollers** get sizes from shared memory. The board keeps its last four for each file; they count as told when the task opens it.

`getfattr` calls `stat` first, so the first test of an honest "read what is safe" was failed. Asking for `user.weir.safe_bytes` now
clears the record.

## Errors that a library hides

With a killed writer, gfortran 12's formatted `read` took `EIO` for the end of the file, ignored the failed `close`, and exited 0.
Failing every task that meets `EIO` would punish those that handle it. The first `fstat` already shows libgfortran, so only
those handles fail their task.
