# The arena, and checksums that do not depend on how a file was written

Figures are from `cargo run --release -p weir-store --example speed`, or from throwaway programs beside it, on a 32-core AMD
EPYC VM that was busy with other work. Compare within a row.

## The problem

One cap has to serve a few files of 150 MB written at GB/s, 50,000 files of 100 bytes, and 10,000 files that all grow at once
under 32 MiB, which is 3 KiB each. Memory that has never been touched is ten or more times slower to copy into than recycled
memory (2 to 5 GB/s against 50 here, on four threads), so the general allocator, which returns large blocks to the kernel, was out.

## Blocks (reasoned)

| Option | Why not |
|---|---|
| One block size | 50,000 small files cost a block each, or large files cost a record every few KiB |
| Slabs of size classes | Memory moves between classes only when a slab empties, and a sealed file keeps its last block's slack |
| Buddy | Rounds every block up to a power of two, and cannot give back an arbitrary tail |
| **Pieces of 512 KiB, cut best-fit (chosen)** | |

A whole piece comes off a stack, so the common case is a pop of memory that may still be in the cache. Smaller blocks are cut from
a piece at a grain of 128 bytes and merge back into it. A file that grows in order doubles its blocks up to a piece, but never
takes more slack than an eighth of the cap divided by the number of unsealed files: 512 KiB for 8 writers under 32 MiB, 256 bytes
for 10,000. Sealing returns the slack.

512 KiB is a compromise. At 1 MiB the smallest cap has 32 pieces, and the reserve for one read takes a sixth of them. At 256 KiB
the records of a node's 480 GB take 300 MB.

## Readers hold no lock

A read returns counted slices. A rewrite goes in place only while the block has no slice; otherwise it takes a new block, so a
slice that is on its way into a socket never changes. A write sets memory aside under the blob's lock, copies outside it, and
then links the bytes in. Receiving from a socket is the same three steps, with the kernel doing the copy.

| Four threads, recycled memory | GB/s |
|---|---|
| `memcpy`, 1 MiB | 50 to 58 |
| Append with checksum, 1 MiB | 50 to 68 |
| Append, 64 KiB | 37 to 53 |
| Append, 4 KiB | 21 to 27 |

Checksumming in strides of 16, 64 or 512 KiB made no difference beyond the noise on this CPU, which has 1 MiB of L2 a core. 64 KiB
stays for CPUs with less.

## Faulting ahead: a wrong first try

The first version called `MADV_POPULATE_WRITE` ahead of the writers. The pass *after* the one that touched new memory then ran at
17 GB/s in place of 55, with single calls of 15 ms. It was not faulting anything itself. The call holds the lock on the whole
address space while the host backs a huge page, and every thread that wanted `mmap` queued behind it. Now the keeper takes the
pieces off the free list and writes one byte to each page, which locks only that mapping. The second pass runs at full speed with
calls under 0.3 ms, and the longest call into new memory fell from 15 ms to 6.

The lead is as large as what is in use, up to 64 MiB. Faulting the whole cap at start would help a first burst, but 500 idle
servers could then not share a machine. An unused store opens in 0.3 ms and adds 0.2 MB.

## Checksums

A file's checksum is the plain CRC32C of its contents. CRCs are linear, so the whole's follows from the extents' in any order of
arrival, a hole of any size costs one multiplication for each bit of its length, and a rewrite in place updates its extent's from
the old and new bytes alone. The library's `checksum_combine` takes 9.4 µs, ten times a whole 4 KiB append; a table of 64
powers does the same in 27 ns, and a property test holds it to the library's CRC.

Cutting an extent needs its bytes, since both parts need checksums. So a rewrite or truncation inside a spilled extent loads it
first. Keeping the whole extent's checksum with a window onto it would avoid that, but then sealing would have to read the disk.
