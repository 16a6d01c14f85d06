# Several links for one file

**The problem.** One reader of a remote file got about 2 GB/s, where the goal is 4 and a local file gives 12. One thread decrypts all that a link brings, and copies it into the cache and the ring, at about 0.5 CPU-s/GB.

| Option | |
|---|---|
| Ask each holder for a part, on the links that pin the file (reasoned) | Both would read a spilled file ahead from their disks, and a read would wait for the slower |
| **Ask one holder on several links** | To the holder each is an ordinary fetch, so no message changes |

Stripes of 512 KiB go to the links in turn. A fetch takes one more link for each 2 MiB that it has asked for, and a node's fetches share four, so small files and busy nodes dial nothing new.
The links count as one: if any breaks or falls silent, the fetch leaves them all, as it left one before, and then keeps to a single link.

1.2 GB in files of 150 MB, encrypted, with every word checked. Runs in turn, on 8 cores of a busy VM of EPYC family 26, built without link-time optimisation:

| One reader, GB/s (CPU-s/GB) | One link | Four |
|---|---|---|
| Into memory that has been used | 1.86 (0.98), 2.19 (0.92), 2.03 (0.96) | 3.41 (1.27), 4.35 (1.02), 3.60 (1.05) |
| Into [fresh memory](fresh-memory.md) | 1.24 (1.8), 1.10 (2.1) | 1.79 (2.4), 1.73 (2.4) |
| Spilled, on nodes of 256 MiB | 1.83 (1.4), 1.42 (1.8), 1.98 (1.2) | 1.98 (1.9), 2.03 (1.6), 2.11 (1.9) |
| Eight readers, into fresh memory | 2.43, 2.49 | 2.61, 2.65 |

It costs a tenth to a third more CPU for each byte. The holder of the spilled files read 8 to 18% more from its disk, probably because the links pass each other. A second copy, a growing file and a relay still use one link.

## Fewer copies on the wire: not built

In a profile of a warm night of 150 MB chunks, all plain copies on the links' threads were 8% of the CPU, and the cipher 10%. Only one of those five copies is weir's own; the others are in rustls, or feed it.
The release of rustls that [removes most of them](a-budget-for-each-byte.md#tls-without-its-copies) is still a pre-release, and this kernel has no TLS.
That night made 1.7 to 1.8 GB/s at 4.1 to 4.2 CPU-s/GB, before and after. It sent 1.4 bytes for each written, so more is to be had from [placing second copies](sending-each-byte-once.md) than from the wire.
