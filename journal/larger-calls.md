# Larger calls for programs with threads

**The large buffers were taken out before 0.12.0, and are in commit 84f244c1.** [Rings beside threads](rings-beside-threads.md) have their place. Small calls are still sent together.

## The problem

A ring moves a descriptor's offset apart from its bytes, which is exact only while no other thread can run. So one idle thread sent every call through the mount, and four pairs that used stdio at 4 KiB
made 0.27 GB/s, a tenth of SST. A prototype that gave every stream 1 MiB made 5.2.

## Options

| Option | Outcome |
|---|---|
| Rings beside threads, through a private duplicate of the descriptor | An earlier try, whose code was not kept, gave a wrong offset at a file's end and made `EMFILE` come early |
| 1 MiB for every stream, from `fopen` | Reasoned: each seek would read 1 MiB, a follower would wait for as much, and a slow log would show nothing for minutes |
| **1 MiB only during a run of quick, full buffers** | Kept. The kernel still moves the offset with the bytes |

A stream borrows the buffer after 16 small ones that its program took under 1 ms each to use. A reader asks the server before each refill how much is there, and takes no more than that or than its run has had.

**A larger buffer can lose bytes that a small one does not.** A program that writes only multiples of 8 KiB leaves nothing in glibc's buffer, so it works today without `fflush`, even before `_exit`. Such a call therefore flushes, and so does [any other of 8 KiB or more](bugs/large-buffer-leaves-bytes-behind.md).
After any other call glibc nearly always holds something, so the program has to flush anyway.

All figures here are from 8 cores of a crowded VM, and only the release was built with full optimisation. SST was not run.

| Two encrypted pairs with threads, stdio at 4 KiB, in turn, at a load of 60 | Release 0.11.0 | With the buffers |
|---|---|---|
| GB/s | 0.29, 0.33, 0.32 | 1.48, 1.71, 1.64 |
| CPU-s/GB | 8.8, 9.8, 8.6 | 2.0, 2.1, 1.8 |

Four plain pairs made 2.55 and 2.77 GB/s at a load of 40. That is about what SST made on another day, so the goal of 1.5 times SST has not been shown.

## Not built

- **C++'s streams.** libstdc++ passes any call of 1 KiB or more straight to the kernel, and `exit` does not flush a local `ofstream`. So gathering its calls would lose the end of files that are whole today.
  A larger buffer for reading means changing `basic_filebuf`'s private fields, and `xsgetn` overruns its caller's memory if they disagree.
- **Python.** Its writers have 64 KiB, and more would hold back calls that go straight through today. Its followers have 8 KiB, because the `fstat` in `open` is [refused](sizes-of-growing-files.md) so as not to wait. A larger buffer needs short refills,
  and so a sure and cheap way to tell a refill from a raw read that must have its full count.
- **Lending pages to sockets, and encrypting in place.** The arena would have to keep a page until the peer had read it. rustls 0.23 [cannot encrypt in place](a-budget-for-each-byte.md#tls-without-its-copies), and a record layer of weir's own [was turned down](the-cost-of-a-byte.md#records-of-weirs-own).

## Sending small calls together

A followed file sent each write at once. After 64 writes of under 32 KiB with no pause of 0.5 ms, they now go together every millisecond or 256 KiB. The last of such a burst can so come about 1 to 2 ms later.
This [gained nothing at 64 KiB](a-budget-for-each-byte.md#the-mount-alone), so larger calls are left alone.

| Two encrypted pairs with threads, raw calls of 4 KiB, in turn | Each at once | Together |
|---|---|---|
| At a load of 140: GB/s | 0.079, 0.088, 0.078 | 0.103, 0.096, 0.108 |
| CPU-s/GB | 14.1, 13.4, 13.8 | 12.2, 12.5, 10.6 |
| At a load of 70: GB/s | 0.140, 0.133, 0.144 | 0.159, 0.156, 0.199 |
| CPU-s/GB | 14.1, 20.1, 17.6 | 13.8, 16.0, 14.1 |
| The same with static programs: GB/s | 0.144, 0.132, 0.162 | 0.151, 0.184, 0.180 |

It won all nine, by 5 to 39%. Such calls stay far from SST, since each is still a request to the mount on both sides.
In the simulator, 1,000 such writes arrive in under 150 parts.
