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

