# Sealed copies for mapped inputs

## The problem

Imagers map their inputs. One thread read a committed local file through a mapping at 0.76 GB/s, against 4.2 on tmpfs. [Mapping the arena](mapping-memory.md) had been ten times as fast, and
[showed other files' bytes](bugs/grown-mapping-shows-other-bytes.md). A prototype that gave each file shared memory of its own made 14 GB/s, without the time to fill it.

## A mapping cannot be taken back

A mapping [follows its own task's changes](older-handles.md), because the server can have the kernel drop the mount's pages. It has no such hold on other memory. All but the last of these were reasoned through, and not built.

| When the task changes a file that it has mapped | Against it |
|---|---|
| Cut the copy short, so that the mapping gives `SIGBUS`, or refuse the change | It fails programs that work today. An earlier try, whose code was not kept, did that |
| Repeat each write in the copy | A store through a second, writable mapping reaches no server. `b[:] = a * 2` on two `numpy.memmap`s would be followed by old bytes in `a` |
| Punch holes, and fill them through `userfaultfd` | An ordinary user gets no faults from inside system calls, and none from a forked child |
| The library puts the mount's pages back | It needs a thread or a signal's handler in every process that has inherited the mapping |
| Only private mappings, for which POSIX promises nothing | Linux shows them changes, so a program would get old bytes with status 0 |
| **The rule says `read_only`** (built) | It must be declared |

No rule already forbade such a change: a streamed or hard-linked file can still be emptied and written again.

`until-read` files stay on the mount. The kernel maps 16 pages for a fault, and a huge page for one, so the page tables cannot say what was touched.

## The design

The library asks before it maps. The server borrows as much from the arena, fills a `memfd` on four threads, and seals it. The memory is never used again, which closes both old bugs: a grown mapping ends at the file's end, and pages in a pipe keep their bytes.
The program locks one byte on the open file that it maps, so the server knows when the last mapping has gone, in whatever process. The library keeps no descriptor, and a process that has none to spare maps the mount.

## Figures

A C program filled 151 MB on four threads and read it once, 12 times for each row. The VM's 32 cores had a load of 50 to 110, so only the CPU times mean much.

| The copy's pages | CPU-s/GB | Best fill, ms | Best read, ms |
|---|---|---|---|
| Small, filled through a mapping | 1.55 to 1.91 | 83 | 52 |
| Small, filled by `pwrite` | 1.21 to 1.45 | 109 | 69 |
| **Huge, by `MADV_COLLAPSE`**, in 9 runs | 0.28 to 0.42 | 27 | 6 |
| The same, in 3 runs where the host had to back them | 1.28 to 2.59 | 270 | 10 |

In weir, on that machine and without full optimisation, the program's own time fell from 0.74 to 0.80 CPU-s/GB to 0.06 to 0.07, in five runs each. **But all five met pages that the host had not backed, and so gained little or nothing:** 0.76 to 1.53 GB/s at 1.5 to 3.2 CPU-s/GB in all,
against 0.88 to 1.02 GB/s at 1.0 through the mount. In five later runs, two met backed pages and made 1.95 and 2.35 GB/s at 0.44 and 0.57 CPU-s/GB, and three were as slow as before.
This VM returns free huge pages to its host after 2 s. The arena pays the same again when it takes back what it has lent.

## What is left

- The goal of three times tmpfs is missed. It needs the bytes to arrive in the copy, so that `mmap` waits for nothing.
- `pread` and `read` have since been given [windows](windows.md) on the copy. [Later figures](timing-bytes-0.12.0.md) put `mmap` at 1.1 times tmpfs.
- Reusing a copy's pages would spare their first touch. But the kernel says whether a pipe still holds one only to `F_SEAL_WRITE`, which cannot be undone.
