# Knowing Python

weir reads a Python process's memory to see whether a `close` is for an exception, and whether a `stat` comes from `tarfile`. It knew Python by a name that starts with `python`, and tried each layout that it knew.
If none fitted, it found no exception and no `tarfile`, and [a part passed for the whole](bugs/unfamiliar-python-passes-off-a-part.md).

## Which programs are Python

| Option | Verdict |
|---|---|
| More names | Reasoned. Any program can have it built in |
| Search every library that the process has mapped | Reasoned. It would find one that came by `dlopen`, but every close of every program would read `/proc/PID/maps`. An `exec` keeps that locked while it closes files, so each such close would take 2 s |
| The program's dynamic symbols, and its libraries' only if it needs one of Python's functions | **Chosen.** The answer is kept for each file. `strip` leaves those symbols |
| Ask the interpreter through its C API, from the preloaded library | Not built. Programs outside `weir run` have no library, so the reading of memory would have to stay |

A static build exports nothing. A name that starts with `python` therefore still counts, but only to add waits.

## Which builds can be read

| Option | Verdict |
|---|---|
| Those in which a frame can be found | Reasoned. A known build whose frame is missed once would make a monitor wait by chance, and an unknown one whose frames fit would be trusted with its exceptions too |
| Those that have been tried, by `Py_Version` and by symbols that mark another object header | **Chosen** |

My first mark for a build that traces references was `_Py_ForgetReference`. Every 3.15 exports that, so its `lstat` waited. `PyModule_Create2TraceRefs` is the mark now.

To admit a new version, run `commits unwinding` and `readers reads` with it in place of `/usr/bin/python3`, with `fork` as its start method. Then raise `NEWEST_READABLE`.

| Build | What those tests gave |
|---|---|
| 3.15.1 | 27 of 29 passed. A failed job's `gzip` file commits, [as since 3.12](bugs/python-drops-a-gzip-or-a-workers-file-and-half-commits.md). A file that is saved in the handler of an exception from `with` fails if the process then exits 1, as it did in 3.14 with 0.8.0 |
| 3.6.15 | 27 of 29 passed. A failed job's open file commits, as before 3.9. The other test needs `asyncio.run` |
| 3.14.7, free-threaded, so not read | Of the 12 that demand a failure or a wait, 11 passed. The other could not place its objects |

## What doubt does

A close could wait only until the process has gone on, as where Yama hides it. But a thread pool's future can keep an exception for any time, so an unreadable build's file waits for the process's end.

A `stat` could give the size so far, and a later read an error. But `os.path.exists` and then `read` is right, and a wait keeps it so. A step that has declared `poll` gets the size so far, as it asked.
