# Which node id a caller gets

## The problem

The kernel keeps one size, one page cache and one lock for each FUSE node id. weir's answers depend on the caller
and on the generation. Four things go wrong with one id a file (all reasoned from the kernel's behaviour):

- `fstat` and `stat` arrive as the same GETATTR, but one must never give the size so far and the other must.
- `O_TRUNC` zeroes the size and drops the pages under every reader of the old generation.
- A blocked `SEEK_END` or READDIR holds a lock that a writer on the same mount needs.
- Cached pages would splice two generations.

## Options

1. **A fresh id on every LOOKUP.** Simple and safe. But each `stat` then costs two LOOKUPs and a FORGET, because the
   kernel revalidates, finds a different id and starts again, and no page cache is ever shared. Not built.
2. **Shared ids by generation, and a private one on request.** LOOKUP gives the shared id. An OPEN that needs another
   answers `ESTALE` and leaves a note for its thread; the kernel walks the path once more and LOOKUP follows the
   note. Pollers and readers of committed files, the two crowds, pay nothing. Built.

The kernel retries only once. So every wait happens before the one `ESTALE`, and a private id can serve whatever the
retry finds.

## What failed

**The retry lost races.** With a name replaced by `rename` in a loop under three readers, one run in twelve gave a
reader `EIO`. Reading the code showed two windows, and both were closed: the generation could go between the second
LOOKUP and OPEN, or between OPEN and the holder's pin. The first attempt now opens the generation, proves that its
first byte can be read, and hands it to the retry. 25 runs in a row then passed.

**Wrong data from read-ahead.** `sendfile`, `splice` and `copy_file_range` read through the page cache even on a direct
handle. I chose to serve those reads instead of refusing them, guessing that a short answer at the end would cut the
kernel's size to the truth. On a real cluster `cat growing > other` then gave 6 MiB and 128 KiB of zeros. The
explanation that fits: two read-ahead requests were parked at the commit; the one wholly past the end was answered
first and cut the size to *its* offset; that counts as a change of attributes, after which the kernel ignores the
right answer. Now a page-cache read that starts past the end gets an error, which read-ahead swallows, so every short
answer names the same, true size. A short answer is also refused if a stand-in size may have reached the kernel in
between. `copies_inside_the_kernel_end_exactly_at_the_commit` runs 42 such copies at once.

**The stand-in size.** It is 2^62, a whole number of pages, because `wc -c` prints any other size without reading.
Python is told 2^63 - 1, which I recall 3.14's `read()` takes as unknown; only 3.11 was run. `tail -c` got a visible
`ESPIPE` by seeking near the stand-in's end, so it and `wc` are recognised by name and wait instead.

**A failed file passed for an empty one.** `tar` never opens a file of size 0. Showing 1 instead was caught by the fault
tests' checker as a size ahead of the writer. Now a listed reader's `stat` gets `EIO`, and `tar` is shown a mode without
the last read bit, which makes it open the file. `EIO` for everybody would stop `cp` from writing the file again.

## Page cache or direct reads, for committed files

Both were built; direct is one flag. GB/s for a 256 MiB file from Python, over three nodes and two runs, on a shared
32-core VM at a load of about 30, so read the ratios only:

| Call size | Cached, first read | Cached, third read | Direct | tmpfs, second read |
|---|---|---|---|---|
| 4 KiB | 0.5 to 1.5 | 3.9 to 7.6 | 0.06 to 0.4 | 2.5 to 7.1 |
| 64 KiB | 0.5 to 2.0 | 5.8 to 19 | 0.8 to 3.8 | 5.2 to 8.3 |
| 1 MiB | 0.5 to 2.5 | 5.2 to 22 | 1.6 to 6.9 | 6.0 to 12 |

Neither wins everywhere, and a handle cannot change over. So the mount learns each step's call size, and a listed
reader whose step reads in bulk gets direct reads for a file's first two opens on the node. Everyone else gets the
cache. In the flat-out night (development build, two runs each) that took CPU-s/GB from 6.6 and 5.1 to 4.0 and 3.8.

That was before rings, and left reading again at 60 to 70% of tmpfs. Timing each pass over 512 MB showed why: 71 ms on tmpfs,
32 through a ring, 180 to 240 for the pass that fills the page cache, and 50 to 90 after it. The third open gave up the
fastest way for the slowest. Now a ring on a file of 16 MiB or more starts the count of opens again, and `weir bench reread` went
from 0.67 times tmpfs to 3.6 (to 3.1 on two cores). It probably beats tmpfs because a second core makes the copy from cold memory
while the program checks the last. Without the library nothing changed.

## Left on the table

No directory entry is cached, so each name on a path costs a LOOKUP. Caching directories for a second took a `stat`
three levels down from about 300 µs to 90 to 190 µs in the same runs. It was not kept, because a new task could then walk
into a directory that another node had renamed or removed. Doing it safely means noticing that on the first request
below the stale entry, without spending the one `ESTALE`.
