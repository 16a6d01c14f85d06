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

Times that of tmpfs, from `bench/programs/run.py` on a crowded machine of family 26. These are single runs, not made in turn, so read only the large changes.

| | f69eea6 | With the log |
|---|---|---|
| Writing a MeasurementSet | 15 | 3.2 |
| Reading its rows | 17 | 2.6 |
| Appending to an HDF5 dataset | 6.2 | 1.9 |
| aoflagger; WSClean | 1.5; 1.4 | 1.7; 2.1 |
| Not tuned to: `numpy.savez`; 3,000 small HDF5 datasets; SQLite | 3.6; 2.9; 14 | 0.95; 0.54; 7.3 |

On 2 cores, in turn, as medians of three: HDF5's appends went from 6.5 to 0.95, and editing a header from 25 to 7.2.

What is left of casacore, aoflagger and WSClean is mostly `open` and `stat`: WSClean opens 2,700 files. SQLite reads pages all over a file of 60 MB, and 70,000 of those miss the log.

## What went wrong

Counting a descriptor's reads and writes together seemed simpler. Python's imports then left a pause on descriptor 3, and its first output
never got a ring.

