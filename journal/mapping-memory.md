# Mapping a node's memory

**Taken out in 0.11.0: see [why](bugs/grown-mapping-shows-other-bytes.md).** [Sealed copies](sealed-copies.md) have its place. The rest is as it was written for 0.10.0.

## The problem

astropy and `numpy.memmap` map their inputs. One thread summed a committed local file at 0.7 to 0.8 GB/s through a mapping, and at 12 through `read`. The goal is 8.

The kernel asks for 128 KiB at a time and waits for each answer. The program's own thread spent 0.74 CPU-s/GB, over a third of it in sleeping and waking, and most of the rest on small pages.
So no server could take one thread much past 2 GB/s through the page cache.

## Options

Files of 150 MB on 8 cores of a busy VM of EPYC family 26, built without link-time optimisation. Every word was summed and checked. Runs were made in turn.

| | One reader, GB/s | CPU-s/GB | Eight, GB/s |
|---|---|---|---|
| As it was | 0.63 to 0.82 | 1.1 to 1.3 | 2.3 to 5.1 |
| The program gives `MADV_HUGEPAGE`; `MADV_SEQUENTIAL` (one run each) | 0.71; 0.79 | 1.3; 1.2 | |
| **A thread [lingers](lingering.md) between those requests** (kept) | 0.95 to 1.20 | 1.4 to 1.7 | 4.0 to 5.4 |
| **The library maps the arena** (kept, as `--map-memory`) | 9.0 to 9.9 | 0.13 to 0.16 | Two readers: 18 to 20 |

The CPU times leave out the runs in which the servers were still taking their memory. A night of 4.8 GB that maps nothing made 1.81, 1.88 and 1.66 GB/s with `--map-memory`, and 1.36, 1.77 and 1.74 with `--prefault` alone.

These were reasoned through, and not built.

| Option | Against it |
|---|---|
| The server stores pages ahead of the reader, on several threads | A store waits for any page that is being read. A server that is killed in that wait never finishes dying |
| Another process reads ahead | It saves no CPU, so it gains nothing once the cores are busy |
| Each mapping gets a copy in a `memfd` of its own | A look at one row would pay for the whole file, in time and in memory |

## The design

The arena becomes one `memfd`, which is made of huge pages as the server starts. The library first makes the ordinary mapping, so every error is the kernel's. It then lays each whole piece that is in memory over it.
That answers what [the earlier attempt](straight-into-memory.md) left unsolved:

- **When may a piece be used again?** Watching `munmap` would miss forks and raw system calls, and a miss gives another file's bytes. So the program locks one byte of the arena's file, on the open file that it maps.
  The kernel drops that lock with the last mapping, in whatever process.
- **Growing a mapping.** The kernel would grow one piece into its neighbours, so the library [refuses that](bugs/grown-mapping-shows-other-bytes.md).
- **A dead server's memory.** A small process waits for the server to end, and empties the file.
- **The cap.** A mapped piece counts as kept, even if it is a cache or is on disk too. An eighth of memory may be mapped, which is less than the room that each step has beyond the one before.

## Why it is off by default

A mapping [follows its own task's changes](older-handles.md), because the server can take its pages away. It cannot take these. So they go only to listed readers, whose handles no lock moves,
and such a task is refused a change to that file. That would fail a program which works today. A host before Linux 6.1 would also lose its huge pages.

## What is left

- `until-read` has to see each page that is touched, so such files gain nothing.
- Bytes that are spilled, or on another node, still come through the page cache.
- A piece that is given back to the kernel, for a ring or for the heap, breaks its huge page, and nothing makes that again. Its cost over a night was not measured.
