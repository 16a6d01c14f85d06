# Straight into the node's memory, or through rings

## The problem

Four pairs make 1.0 to 1.9 times SST without encryption, where the goal is 2, and [tuning the rings](the-cost-of-a-byte.md) had stopped paying.
A model with three copies in place of five made 1.5 to 2.1 times weir. It left out what it costs to map memory into a program.
In a profile at 64 KiB, the rings' threads were a fifth of all CPU, and their two copies a seventh.

**Rings stay.** The other design is commit cd29d64. `WEIR_DIRECT_READS` and `WEIR_DIRECT_WRITES` turn its halves on.

## What a window costs

A program may have only its own bytes mapped for writing, and little mapped at all, so the window has to move. `remap_file_pages` moves it in one
call, with no descriptor kept. CPU-s/GiB on family 26, in two runs of a small C program:

| | Small pages | Huge pages |
|---|---|---|
| Moving a window of 512 KiB, one piece | 0.13 to 0.23 | 0.063 to 0.065 |
| Moving a window of 2 MiB | 0.11 to 0.17 | 0.004 to 0.006 |
| `pread` of the memory's file, with no window, copy included | 0.17 to 0.19 | 0.047 to 0.060 |
| First touch | 0.78 to 0.79 | 0.46 to 0.64, by `MADV_COLLAPSE` |

The copy that a window saves costs about 0.06. So only whole huge pages can gain anything, and shared memory has none by default: each must be
made with `MADV_COLLAPSE`, from Linux 6.1. Private memory's first touch took 0.035 in one of those runs, and 2.2 in the other, when the host had to back it.

## What was built

The arena is one `memfd`, and its free list keeps huge pages whole where it can. A reader's ring holds a table of where the bytes are, and the server pins
them until the program has passed. A writer is lent huge pages. When its window has left one, the server checksums the pieces and makes them the file's. What
a slow writer has put in its current page is copied, so a committed byte is never one that a program has mapped.

## Figures

Four pairs on 8 cores, without encryption. *Warm* is the design's best case: `WEIR_DIRECT_WARM` makes every huge page at the start and never gives one back.

**Writes**, on a quiet machine of family 25. Medians of three, in GB/s (CPU-s/GB). One build's runs differed by up to a half:

| | 4 KiB | 64 KiB | 1 MiB |
|---|---|---|---|
| Rings, on private memory | 4.3 (1.6) | 4.8 (1.4) | 4.6 (1.6) |
| Rings, on shared memory | 3.4 (2.0) | 4.8 (1.5) | 4.0 (1.6) |
| Direct writes | 3.5 (1.9) | 4.4 (1.6) | 4.4 (1.7) |
| Warm, rings | 3.7 (1.9) | 4.2 (1.6) | 3.9 (1.7) |
| Warm, direct writes | 3.7 (1.8) | 3.9 (1.7) | 4.1 (1.6) |
| SST | 2.9 (1.9) | 4.0 (1.6) | 4.4 (1.5) |

They gain nothing. The likely reason, not traced: the server still reads every byte for its checksum, and the program now writes to cold memory.

**Reads** came out at half the speed in both of those series, and that was a fault of ours. `remap_file_pages` refuses a mapping of a file that was opened read-only,
so every reader fell back, silently, as the library is meant to. **To repeat this, have `map_part` in cd29d64 open the arena `O_RDWR`.** With that mended, only a
crowded machine of family 26 was to be had, at a load of 80 to 210. CPU-s/GB at 64 KiB, in turn:

| | Runs | Least | Median |
|---|---|---|---|
| Rings, on private memory | 9 | 1.00 | 1.36 |
| Warm, rings | 3 | 0.99 | 1.57 |
| Warm, direct reads | 9 | 0.82 | 1.08 |
| Warm, both direct | 9 | 0.79 | 0.95 |
| Both direct, on fresh servers | 3 | 2.61 | 3.24 |

Four more rounds, at a load of 60 to 80, gave medians of 1.00 for rings on private memory, 1.02 for warm rings, 0.93 for warm direct reads and 0.99 for both.
So direct reads may save a tenth or a fifth when warm, which agrees with the profile but is within that machine's noise. On fresh servers the design costs over twice as much.
A page is used before it has been made huge, and a window on small pages costs more than the copy.

## Why rings stay

A fifth would not reach twice SST on family 25, and it needs all of a node's memory touched at its start. These were also left unsolved:

- A program that has any window open keeps the *whole* arena of a dead server in memory, beside its successor's.
- A writer's last page cannot be used again until the program has unmapped it, and an idle program never does. The commit ignores this, so it is not safe.
- The cap is kept by giving single pieces back to the kernel, which breaks huge pages.

One run with both halves direct also ended in a writer's error, which was not traced. If this is taken up again, take the reads alone, on a quiet machine,
with the arena in several files.
