# Programs that seek

## The problem

casacore, cfitsio and HDF5 open their files `O_RDWR` and seek, and rings took only appends to an `O_WRONLY` file. Writing a
MeasurementSet took 12 to 15 times as long as on tmpfs. `strace` showed why:

| Work | Its calls on the files |
|---|---|
| Writing a MeasurementSet of 199 MB | 82,000 reads and 64,000 writes of about 4 KB, in turn, going round the same few buckets; 7,400 `fcntl` |
| Reading 20,000 of its rows | For each row, an `F_SETLK` of a lock that it holds, and a read of the 329 bytes of `table.lock` |
| Appending to an HDF5 dataset | 16,700 `pwrite` of 4 KiB, in order but for the index |

We had expected large writes with a few rewrites. So a way to write at any offset would have removed less than half of the calls:
the reads had to be answered in the program too.

## Options

All but the last were weighed by reasoning.

| Option | Verdict |
|---|---|
| The kernel's write-back cache | It is one switch for the whole mount, and makes the kernel trust its own size of every file |
| FUSE passthrough to a file on tmpfs | It needs root and Linux 6.9, and the server would no longer see or refuse a write |
| Lend the program whole pieces of the file to change in place | A write that is cut short would be in the file, and a stray 4 KiB write would move 512 KiB |
| A log of writes, beside a cache of pages in the program | Two structures that must agree |
| **One log of both what was written and what was read** | Chosen |

The ring stays a row of bytes with one atomic position, so a call is still published wholly or not at all. A table of *runs* says where
in the file each stretch belongs. An appender is a log with one run, so streams use the same code. A read looks back through the
runs for the latest version, and otherwise has the mount read into the log. Nothing is ever invalidated: any other change to the file closes the ring.
A read through the mount does not close it. The thread that takes that read first moves the waiting writes itself.

The old objection to `O_RDWR` was that `mmap` and `sendfile` trust the kernel's size. That is now [made false on purpose](good-neighbour.md#the-size-that-the-kernel-believes),
and a file of which the kernel has cached a page gets no log.

**The lock.** Taking a lock that one holds changes nothing, but only the server knows whether it is still held: closing any descriptor of the file ends it.
So the server writes the lock into the ring, and wipes it when that owner's locks change. It also lapses after 10 ms, because taking a lock is how a
holder comes to see what other nodes have written to `table.lock`.

**A header.** The first write to a committed file copied all of it. The new version now takes the old one's blocks of memory, which
then never change in place. Spilled bytes are loaded first, as the index on disk cannot give one place to two files. A node that does not hold the file must
still fetch it, and the second copy is still sent whole: a push that starts from the keeper's old version was not built.

## Figures

Times that of tmpfs, from `bench/programs/run.py` on a crowded machine of family 26. The builds ran in turn; these are medians of three, with the range.
The later build has other changes too.

| | f69eea6 | After | Goal |
|---|---|---|---|
| Writing a MeasurementSet | 15 (14 to 19) | 3.5 (3.2 to 3.8) | 1.5 |
| Reading its rows | 16 (14 to 19) | 3.0 (2.5 to 3.9) | 2 |
| Opening it | 15 (12 to 19) | 37 (36 to 46) | 3 |
| Appending to an HDF5 dataset | 5.2 (4.2 to 58) | 0.96 (0.5 to 1.6) | 2 |
| Writing through `mmap` | 3.3 (2.9 to 3.5) | 3.4 (3.0 to 3.4) | 2 |
| Editing a FITS header | 18 (17 to 20) | 7.8 (6.7 to 8.7) | 3 |
| aoflagger | 1.5 (1.4 to 2.2) | 1.8 (1.6 to 2.2) | 1.15 |
| WSClean | 1.7 (1.6 to 1.7) | 1.7 (1.5 to 1.8) | 1.15 |
| Not tuned to: `numpy.savez`; 3,000 small HDF5 datasets; SQLite; `fpack`; `funpack` | 4.1; 2.4; 12; 2.1; 3.5 | 0.71; 1.0; 4.9; 1.2; 1.3 | |

Opening a table is as slow without the library. The largest part of it is now `fcntl`, probably because shared locks now hold between nodes.

On 2 cores, in turn, as medians of three: HDF5's appends went from 6.5 to 0.95, and editing a header from 25 to 7.2.

What is left of casacore, aoflagger and WSClean is mostly `open` and `stat`: WSClean opens 2,700 files. SQLite reads pages all over a file of 60 MB, and 70,000 of those miss the log.

## What went wrong

Counting a descriptor's reads and writes together seemed simpler. Python's imports then left a pause on descriptor 3, and its first output
never got a ring.

