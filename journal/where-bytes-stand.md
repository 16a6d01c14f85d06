# Where the cost of a byte stands

The aim was real programs at memory's speed: with threads, with `mmap`, and in small calls. Every short cut had to be exact. **Only the night's longest call, declared Python and some reads meet their goals.** C's streams are at theirs, which one run of three missed, and C++'s are just under it.
Python and plain calls beside threads are fast only in a step that says `raw_closes = false`, since [nothing else makes them exact](rings-beside-threads.md#raw-system-calls).

## Method

Four pairs or one reader ran on 8 cores, over loopback, with files of 150 MB and every byte checked. Each program worked in a second thread. Figures are medians of three runs, beside SST or tmpfs in the same runs.
"Before" is release 0.11.0, on a crowded VM. "Rings" is from [an idle one](timing-bytes-0.12.0.md), when every step had rings beside threads, as a declared step has now. "Now" is f48554ae on [an idle virtual machine with 32 cores](timing-the-release-0.12.0.md#bytes), with the range of the three runs' ratios. A later fix to streams' descriptors (5301e3fe) was not timed.
The programs are small ones outside this repository. `weir bench pairs --threaded`, with or without `--python`, and `weir bench reread` time the like, with and without the declaration.

## The figures

| | Before | Rings | Now, by default | Now, declared | Goal |
|---|---|---|---|---|---|
| 4 KiB, plain, times SST: stdio | 0.10 | 1.48 | 1.54 (1.39 to 1.55) | The same | 1.5 |
| iostreams | 0.06 | 1.36 | 1.47 (1.37 to 1.49) | The same | 1.5 |
| Python | 0.11 | 1.14 | 0.11 (0.11 to 0.12) | 1.26 (1.25 to 1.31) | 1.2 |
| `read` and `write` | 0.06 | 1.30 | 0.06 (0.06 to 0.06) | 1.19 (1.05 to 1.43) | |
| `pread` and `pwrite` | 1.5 | Not run | 1.09 (1.00 to 1.36) | 1.49 (1.45 to 1.79) | |
| 1 MiB, times SST: plain | 1.2 | 1.26 | 1.33 (1.12 to 1.38) | 1.49 (1.07 to 1.52) | 2 |
| Encrypted | 0.8 | 0.88 | 0.91 (0.81 to 0.96) | 0.82 (0.74 to 0.93) | 1.4 |
| `read` of a committed file, times tmpfs: 4 KiB | 0.27 | 0.75 | 0.06 (0.06 to 0.07) | 0.68 (0.58 to 0.70) | 1 |
| 1 MiB | 0.61 | 1.27 | 0.76 (0.65 to 0.85) | 1.36 (1.07 to 1.36) | 1 |

By default, `pread` and `pwrite` are under 0.11.0's ratio, and with the declaration they are level with it. The two releases were not run in turn, so a loss is neither shown nor ruled out.

These were not timed again, since nothing on their path was changed for them.

| | Before | [0.12.0](timing-bytes-0.12.0.md) | Goal |
|---|---|---|---|
| `mmap` of a committed file under `read_only`, times tmpfs: one reader; eight | 0.18; 0.33 | 1.13; 0.37 | 3 |
| An encrypted night: GB/s | 1.36 | 1.37 | 1.9 |
| Its CPU-s/GB | 5.7 | 5.48 | 4 |
| Its longest call, s | 3.2 | 0.12 | 0.25 |
| Ingest at 3 GB/s: cores on both servers | 6.6 | 5.8, with a ring, which beside threads now needs the declaration | 5 |

## The work

| | State |
|---|---|
| 1. `mmap` and reads from a file's own shared memory | Built: [sealed copies](sealed-copies.md) and [windows](windows.md). Mappings need `read_only`. A mapped `until-read` file stays on the mount |
| 2. Large buffers for stdio, iostreams and Python | [Built for stdio, and taken out](larger-calls.md). Rings serve the first two by default, and Python by declaration |
| 3. Reading ahead | [Built for strides](windows.md#strides). Without the library it [doubled `mmap`, and stays off](timing-bytes-0.12.0.md#what-stands-in-the-way), since it has given wrong bytes |
| 4. The stalled `close`, and the step that stays slow | Both found and fixed: [a line of files](bugs/close-waits-for-a-line-of-files.md), and a guess that only uncached reads could change (cadc10c4) |
| 5. Lending pages, encrypting in place, and gathering | Small calls are [sent together](larger-calls.md#sending-small-calls-together). The other two were [not built](timing-bytes-0.12.0.md#what-stands-in-the-way) |
| 6. Plain `read` and `write` beside threads | Fast [where they are exact](rings-beside-threads.md#raw-system-calls). No ring or guess could be deleted: see below |

| From public reports, at most 10 times a disk's time | State |
|---|---|
| Packets of 1,032 bytes beside an idle thread | Met with the declaration, at 1.3 times. **Missed without it,** at 30 times on a loaded VM |
| Spectra through a remote cube | Met on a loaded VM, at 2.5 to 4.6 times. On an idle one it was 4 to 13 |
| A mapped `until-read` input | **Missed,** at 5 to 20 times. Under another `keep` rule it takes 1 to 2 times |
| A container with its own processes | Met: 93 of 5,000 writes reach the kernel, as outside |

## What stands in the way

Unless they link elsewhere, these were measured on 8 cores of a VM with a load of 55 to 100, where CPU times mean more than speeds.

- **Python and plain calls, by default.** Each call is a request. In one run, pairs at 4 KiB took 6.9 CPU-s/GB in Python and 14.8 in C, against 1.9 and 2.0 when declared. Only a system call that moves an offset if its descriptor still means a given file would remove the declaration.
- **Streams and declared calls at 4 KiB.** A call makes three or four system calls of 220 to 250 ns, where tmpfs makes one. Two hold signals, and one moves the offset. Leaving out the look at a private descriptor's mark took the programs' own time from 0.57 (0.53 to 0.58)
  to 0.50 (0.46 to 0.54) CPU-s/GB for stdio, and from 0.76 (0.75 to 0.78) to 0.64 (0.62 to 0.65) for iostreams, in five runs each, made in turn.
- **Calls of 1 MiB, the night and ingest** are bound by copies. A program with no mount and no catalog, which only keeps two checksummed copies, made 8.6 GB/s at 0.85 CPU-s/GB. That is 2.3 times SST, so the plain goal leaves a seventh for all else, and the cipher adds 0.4 CPU-s/GB.
  In a profile of encrypted pairs, the links' threads spent more in `memmove` than in the cipher. rustls 0.24 [gained 5 to 19%](a-budget-for-each-byte.md#tls-without-its-copies), and is not released. The kernel here has no TLS.
- **`mmap`.** Through the mount, the program's own thread takes 0.70 to 0.82 CPU-s/GB in faults and small pages, three times tmpfs's whole cost, and `MADV_HUGEPAGE` left 0.65 to 0.81. A sealed copy [costs 0.55 in all](timing-bytes-0.12.0.md#what-stands-in-the-way).
  Three times tmpfs needs bytes to arrive in memory of their own, which cost a prototype's pairs a quarter of their speed.
- **A mapped `until-read` input** made 39,650 requests for its 38,400 pages. Each took 21 µs at best, and 60 as a rule, where the goal allows about 25. Only a request shows that a page was touched, since the kernel maps 16 for one fault.
  Answering them on the thread that has the bytes (75d7f351) took 2.05 (1.46 to 3.08) s against 2.31 (0.83 to 2.86), in seven runs each, so that was taken out again. `MADV_RANDOM` saved 3% of the requests.

## What still pays

| | With it | Without |
|---|---|---|
| Rings for writers and followers: pairs at 4 KiB, [GB/s](timing-bytes-0.12.0.md#figures) | 3.78 | 0.16 |
| Rings for a committed file: 4 KiB; 1 MiB | 2.30; 6.31 | 0.29; 3.90 |
| Strides: spectra through a remote cube, s | 0.63 | 2.03 |
| The guess that puts a step's small reads on the page cache: a static program at 4 KiB, CPU-s/GB | 1.07 | 4.04 |
| The same guess, as it keeps large reads off it: 1 MiB | 0.26 | 1.06 |

The last two are medians of three runs of each fixed choice. That guess now serves undeclared Python and plain calls too. Windows, and the reads of a log, have not been timed alone.
