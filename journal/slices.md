# Ranks that read a slice of every file, and scans larger than memory

Both were tried on one overloaded machine, so the figures are bytes. Slices were the worse.

## Slices

20 nodes each write a file of 10 MB, and then each reads its twentieth of all 20. The second copies and the slices need 1.9 bytes on the network for each written. A slice has 500 KB, as it would at full size.

| Bytes sent for each written | Scan 1 | Scan 2 |
|---|---|---|
| 84f244c1 | 5.4 to 5.9 | 4.2 to 4.3 |
| A node learns its slice, and goes to a holder | 4.3 | 3.0 |
| It gathers only that slice | 3.5 | 2.7 |
| No read-ahead follows the open's read of the first byte | 3.1 | 1.94 |
| With `--will-read-bytes`: 84f244c1; now | 3.0; 2.07 | 3.0; 1.97 |

There were five causes:

- A relay fetched each slice on its reader's behalf, so it crossed once for each level of the tree.
- Each open brought the first 256 KiB, which nobody read.
- Read-ahead ran past the slice's end.
- One node guessed that it would read everything, and gathered the whole directory. In a first scan it still does.
- Each open reads the first byte, and for a gathered file that drew 512 KiB of read-ahead.

A node now remembers the span that was read of its last two remote files. If those are alike, as offsets or as shares of their files, it asks a holder for that span with the next open. Every such node may then gather its slices ahead.

**The cost of a wrong guess.** 300 nodes might next read all of one common file, and its holders would have to serve each. So a reader that strays asks for its place among the relays, and its holder keeps the file open meanwhile. In the simulator, 16 such readers cost a holder 4.3 sends of the file, where it would be 8.

Slices still come only after their file's commit, unless `--will-read-bytes` names them, since a share of an unknown size is unknown. A node that reads whole files between its slices learns nothing.

## A popular file

A test once saw a home send a file five times, where its second copy and three fetchers make four. [Reading from both holders](a-ranks-bytes.md#both-holders-627a6c2f) had each holder also send shares to the other's three fetchers.
In the simulator, with one holder slow, the other sent up to 5.8 times the file. A holder that has its three now says so, and is asked for no share.

## Scans larger than memory

`weir bench night --hosts 12 --tasks 4 --chunk 30MB --scan-seconds 10 --scans 2 --memory 64MiB --ingest-memory 64MiB --busy-one-in 16 --mbit 800 --seed 3` has a scan and its copies take 2.5 times all memory.

| | Bytes sent; spilled, for each written | The most that a late rank received after its listing |
|---|---|---|
| Named ranks | 1.20; 1.43 | 80 MB, which took 0.8 s |
| Parts | 1.02; 1.45 | 0.04 MB |

Both nights were right, and no writer was held up. A second copy that does not fit goes to its node's disk, but a cache does not. So a rank fetches a large file late if it may not keep its second copy. That was left, since parts avoid it.
