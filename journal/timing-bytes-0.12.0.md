# The cost of a byte in 0.12.0

## Method

84f244c1 is before [rings beside threads](rings-beside-threads.md) and [windows](windows.md), and "now" is after both. They ran in turn, three times each, on 8 cores of an otherwise idle VM (AMD EPYC, Linux 7.3), over loopback.
Files had 150 MB, and every byte was checked. Each program worked in a second thread, unless it mapped. Pairs are four writers, each followed on another node. Figures are GB/s: the median, and the range.
The programs were small ones in C, C++ and Python, outside this repository. `weir bench pairs --threaded` and `weir bench reread --threaded` time the raw calls.

## Figures

| Plain pairs, unless it says otherwise | 84f244c1 | Now | SST in the same runs | Times SST | Goal |
|---|---|---|---|---|---|
| 4 KiB, stdio | 0.98 (0.96 to 1.01) | 4.28 (4.13 to 4.60) | 2.90 (2.72 to 3.36) | 1.48 | 1.5 |
| 4 KiB, iostreams | 0.16 (0.16 to 0.18) | 3.93 (3.65 to 4.10) | | 1.36 | 1.5 |
| 4 KiB, Python | 0.32 (0.31 to 0.35) | 3.31 (3.07 to 3.44) | | 1.14 | 1.2 |
| 4 KiB, raw calls | 0.16 (0.15 to 0.16) | 3.78 (3.72 to 3.95) | | 1.30 | |
| The same, encrypted | Not run | 2.90 (2.86 to 2.92) | | 1.00 | |
| The same, plain, with one thread | 4.59 (4.36 to 4.62) | 4.41 (4.05 to 4.53) | | 1.52 | |
| 44 KiB, a size that nothing was tuned to | 1.29 (1.24 to 1.53) | 4.94 (4.48 to 6.11) | 3.29 (2.98 to 3.97), at 64 KiB | 1.50 | |
| The same, encrypted | 1.40 (1.17 to 1.42) | 3.07 (3.04 to 3.54) | | 0.93 | |
| 1 MiB | 4.24 (4.21 to 5.06) | 4.82 (4.63 to 4.96) | 3.84 (3.78 to 4.10) | 1.26 | 2 |
| The same, encrypted | 3.43 (3.13 to 3.48) | 3.38 (3.05 to 3.45) | | 0.88 | 1.4 |

In the runs of 84f244c1, SST made 3.29 at 4 KiB. Against that, the first three rows are 1.30, 1.19 and 1.01.

| The first reading of committed local files, under `read_only` | 84f244c1 | Now | tmpfs in the same runs | Times tmpfs | Goal |
|---|---|---|---|---|---|
| `read` of 4 KiB, one reader | 0.29 (0.27 to 0.34) | 2.30 (1.90 to 2.57) | 3.08 | 0.75 | 1 |
| Eight readers | 3.16 (3.07 to 3.31) | 11.2 (10.6 to 11.9) | 16.1 | 0.70 | 1 |
| 64 KiB, one reader | 1.22 (1.09 to 1.27) | 5.44 (4.81 to 6.30) | 5.13 | 1.06 | 1 |
| 1 MiB, one reader | 3.90 (3.56 to 3.98) | 6.31 (5.61 to 10.8) | 4.97 | 1.27 | 1 |
| Eight readers | 14.4 (14.0 to 16.3) | 17.3 (17.2 to 18.9) | 18.4 | 0.94 | 1 |
| `mmap` of 12 files in turn | 1.47 (1.42 to 1.57) | 4.93 (4.85 to 4.95) | 4.36 | 1.13 | 3 |
| Eight readers, whose files do not fit in an eighth of memory | 5.12 (4.45 to 5.35) | 4.74 (4.64 to 4.88) | 14.9 | 0.32 | 3 |
| Eight readers, whose files fit | 4.93 (4.51 to 5.07) | 5.87 (5.28 to 6.97) | 15.8 | 0.37 | 3 |

| Encrypted | 84f244c1 | Now | Goal |
|---|---|---|---|
| A night on five nodes: GB/s | 1.38 (1.34 to 1.38) | 1.37 (1.37 to 1.49) | 1.9 |
| Its CPU-s/GB | 5.61 (5.54 to 5.74) | 5.48 (5.09 to 5.51) | 4 |
| Its longest call, ms | 106 (88 to 127) | 118 (96 to 139) | 250 |
| Ingest at 3 GB/s: cores on both servers | 6.5 (6.4 to 6.6) | 5.8 (5.7 to 6.2) | 5 |

The last row leaves out the programs, to which a ring moves one copy. In the run with 6.2, the writers made 2.92 GB/s.

| From public reports, seconds | 84f244c1 | Now | A local disk |
|---|---|---|---|
| 100,000 packets of 1,032 bytes, beside an idle thread | 3.98 (3.20 to 4.08) | 0.17 (0.15 to 0.21) | 0.19 to 0.26 |
| 31 spectra through a remote cube of 300 planes | 2.03 (1.87 to 2.04) | 0.63 (0.49 to 0.65) | 0.05 to 0.09 |
| The same on a node that holds it | 0.40 (0.36 to 0.44) | 0.41 (0.34 to 0.43) | 0.06 to 0.10 |
| A mapped `until-read` input of 150 MB | 1.64 (1.45 to 1.76) | 1.58 (1.50 to 1.98) | 0.09 to 0.17 |

## What stands in the way

- **Calls of 4 KiB.** Beside threads a call makes four system calls, of about 250 ns each, where tmpfs makes one. Each [keeps it exact](rings-beside-threads.md).
- **`mmap`.** A first mapping pays for its copy. One reader took 0.55 CPU-s/GB in all against tmpfs's 0.23, so only idle cores hide that, and eight readers have none. In a profile on a crowded VM, getting huge pages was 42% and the copy 21%.
  `MADV_COLLAPSE` also waits for every core. Three times tmpfs needs each file's bytes to arrive in memory of their own, on every node that might map them. In a prototype that cost pairs a quarter of their speed.
- **Calls of 1 MiB, the night and ingest.** Nothing was changed for them, and these two were not built:
  - *Encrypting in place.* rustls 0.24 is still a pre-release (dev.4). 0.23 already seals each record in the one copy that it makes. All copies on the links' threads were 9% of the CPU time of encrypted pairs, and the cipher 10%, on a processor with AVX-512.
    [Its unbuffered interface](a-budget-for-each-byte.md#tls-without-its-copies) gained 3%. So this could not close the gap from 0.88 to 1.4.
  - *Lending pages to plain sockets.* With `vmsplice`, nothing tells the sender when a page is free, so a reused one could send another file's bytes. It needs a new acknowledgement, and the memory stays pinned until then.
    `MSG_ZEROCOPY` does tell, but copies on loopback, so its gain could not be measured here. Neither helps the encrypted default.
- **Reading ahead without the library.** With `FUSE_ASYNC_READ` on, a static program's `mmap` went from 0.90 (0.85 to 1.00) to 1.88 (1.72 to 1.88) GB/s, and from 1.55 to 0.87 CPU-s/GB. Its reads of 4 KiB went from 0.30 to 0.33.
  It is one flag in `fuse/negotiation.rs`, and it stays off. It holds for the whole mount, where it [has stopped a mount](bugs/prefetch-of-growing-file-stops-mount.md) and [given wrong bytes](node-ids.md) on growing files.
  A prefetch of one unwritten page still cannot be told from a program's own read, and would then outlive its caller.
- **A remote cube.** Its bytes now come ahead, but each of the 9,300 reads is still a request to the mount. A window needs the whole file on the node, and within an eighth of its memory.
- **A mapped `until-read` input** takes a request for each page. The kernel maps 16 pages of shared memory for one fault, so a copy could not say which were touched.

## What could not be deleted

The large buffers have gone. The rings have not, since they now serve threads too. The guess from a step's earlier reads is all that programs without the library have.
