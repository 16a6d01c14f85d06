# Small calls: busy-polling or a preloaded library

## The problem

Through the mount, four pairs move 0.2 GB/s at calls of 4 KiB, for 28 CPU-seconds a GB. SST moves about 3. Each call wakes a
server thread and is woken by it, and that is nearly all of its cost.

Unless said otherwise, figures are from `weir bench pairs --cores 8`, unencrypted, with two copies, on an otherwise idle VM
(AMD EPYC, family 25). They are GB/s, with CPU-s/GB in brackets. Repeats of one setting differ by about a tenth.

## The options

**Busy-polling** (commit 9e099a3, with `WEIR_SPIN_US`). After a read or write, the serving thread watches the device for a
moment before it sleeps. **The library** is in [docs/preload.md](../docs/preload.md). All of these are from that one commit:

| | 4 pairs, 4 KiB | 4 pairs, 64 KiB | 1 pair, 4 KiB |
|---|---|---|---|
| The mount | 0.20 (28) | 2.25 (2.8) | 0.069 (33) |
| Polling for 20 µs | 0.20 (32) | 2.22 (3.0) | |
| Polling for 50 µs | | | 0.067 (44) |
| Polling for 100 µs | 0.22 (32) | 1.80 (3.8) | |
| Polling for 50 µs, 2 serving threads and not 8 | 0.28 (23) | | |
| The library, rings of 1 to 4 MiB | 4.1 to 4.8 (1.6) | 4.4 to 5.7 (1.2 to 1.6) | 2.6 (1.2) |

The library is 15 to 20 times as fast at 4 KiB, so it stays. The polling rows are single runs.

Polling was expected to triple one pair's speed, and did nothing. The likely reason, which was not traced: the kernel still wakes
one of the sleeping threads for each request, and the program still sleeps for its answer. A version with no sleeping threads
might do better, as the row with 2 hints, but even a threefold gain would leave it far behind.

**FUSE over io_uring** was not tried. The kernel here has it turned off (`/sys/module/fuse/parameters/enable_uring` is `N`), and
only root can turn it on, so most users would not have it either.

## The file offset

This decided the design, by reasoning. The kernel owns the offset, and stdio, raw system calls and other processes use it without
the library seeing anything.

| Option | Verdict |
|---|---|
| Keep it in the library, and write it back in hooks on `dup`, `fork`, `exec`, stdio and so on | One missed hook overwrites data, and raw calls cannot be hooked |
| Have the server correct the offsets of calls that reach it | It cannot correct what `lseek` returns, or tell `write` from `pwrite` |
| One `lseek(fd, n, SEEK_CUR)` a call | Chosen. It never leaves the kernel, claims the range atomically, and shows whether anyone else has moved |

If the ring cannot serve a range that is already claimed, the call becomes a `pread` or `pwrite` of that range. Moving the offset
back would race with others that share it.

A second system call, `fcntl(F_GETSIG)`, checks that the descriptor is still the same file. The server closes a ring on every
FLUSH, but a descriptor's number is free before that, and a dead server closes nothing. The two calls are about 15% of all CPU
at 4 KiB. In exchange there is no hook on `open`, `close`, `dup`, `fork` or `exec`. A program with one thread
[now skips the second](the-cost-of-a-byte.md#kept).

## Rules stay in the server

A queue of general requests was rejected: a write that has returned could then be refused later. A ring takes only appends at the
end of the file, short of a declared size, and any change in the file's state closes it. A ring also holds the file back from
being judged, so a missed hook would delay a commit and not cut a file short.

The kernel does not see a ring's bytes, so its idea of the size lags, and `mmap`, `sendfile` and `O_APPEND` trust that. Hence
rings only for a file's one `O_WRONLY` handle. Programs that open `O_RDWR` gain nothing.

Rings wait with `futex_waitv`, and so need Linux 5.16. They wait only for room, or for bytes that exist:
[a wait for a writer is the mount's](bugs/signal-lost-between-two-waits.md).

## Copies, and the target that is missed

A byte is copied five times: into the ring, the home's arena, the second's arena (by the kernel), the reader's ring and the
reader. It is checksummed twice. A profile at 64 KiB:

| | Share of all CPU |
|---|---|
| Ring to arena, and arena to ring | 19% |
| The programs' two copies | 13% |
| The kernel's copy from the socket | 10% |
| Checksums | 11% |
| The rest of the kernel: TCP and switching threads | 31% |
| Making and checking the bytes | 5% |

In two runs at commit eda761b, the library made 1.4 times SST at 4 KiB, 1.15 times at 64 KiB, and 0.9 to 1.05 times at 1 MiB. Its
CPU for each GB was a tenth below SST's at 4 KiB, level at 64 KiB, and 7 to 16% above at 1 MiB. At 1 MiB it is a small gain at best over
the mount: five more runs gave 5.2 to 5.5, against 4.6 to 5.0 in three. On 2 cores it made 1.24 GB/s at 4 KiB and 1.77 at 1 MiB, against
SST's 1.09 and 1.39 and the mount's 0.09 and 1.34 (single runs).

The target of twice SST is missed. On this VM it would be 80 to 90% of plain TCP between the two programs at 64 KiB and 1 MiB, which keeps no copy
and touches no cold memory. Two ways to save a copy were considered and not built:

- Writers copying straight into the arena. A program could then change bytes after they were checksummed or committed.
- Readers copying from a read-only mapping of the arena. It saves the cheapest copy, perhaps 5 to 8%, since the bytes have just
  been checksummed. The arena would lose its huge pages, which are off for shared memory here, and each reader would fault in
  every page that it reads.

What was measured:

| Change | At 64 KiB unless said | Kept |
|---|---|---|
| Rings of 8, 4, 2 and 1 MiB | 4.0, 4.4, 4.5, 5.7 | 1 MiB, or 2 for large calls. Larger was the wrong guess: rings must stay in the cache |
| 512 KiB against 1 MiB, in a later run | 4.7 against 4.8; at 4 KiB, 3.6 against 4.3 | No |
| Batches of 128 or 512 KiB against 256 | 4.8 and 5.3 against 4.8 to 5.2, and 512 had lost in the first run | No |
| The ring's thread sends, to save a wake-up | 4.7 against 4.8 to 5.2 | No |
| glibc's non-temporal copies from 32 KiB | 5.3 against 5.2; at 4 KiB, 3.9 against 4.4 | No |
| At 1 MiB, reads through the mount | 5.3 against 5.2; later, medians of 5.5 against 5.3 | No, it is within the noise |
| At 1 MiB, writes through the mount | 4.4 against 5.2 | No |

The first cluster on a fresh VM runs at half speed for its first size of call, because the host has not yet backed its memory.
Those figures are left out above.

## Delay

A fast writer wakes the server once a batch, and its last bytes wait for up to 0.5 ms. A slow one wakes it on every call. Nothing
polls, and a ring's thread is gone a second after its last use. In four runs of `weir bench latency`:

| | With the library | The mount alone |
|---|---|---|
| A record, p50 in ms | 0.138, 0.105, 0.110, 0.097 | 0.131, 0.098, 0.098, 0.108 |
| A record, p99 | 0.26, 0.20, 0.24, 0.19 | 0.24, 0.19, 0.15, 0.18 |
| Close to end-of-file, p99 | 6.8, 5.6, 5.8, 6.9 | 6.0, 4.9, 5.0, 6.1 |

So a record is level or a few microseconds later, and the end-of-file is 0.8 ms later. The likely cause of that, not traced, is
that `close` now has a ring's last bytes still to send.

## `stat`

One request for each call cannot reach 180,000 a second: a bare FUSE server makes 29,000 to 70,000. A cache with a short life would be
fast and wrong, because a size read just after an end-of-file must be final, and sizes must not shrink between processes.

So the process keeps the mount's own answer, and the board says only whether it still holds. The process asks to watch the file
*before* it calls `stat`. A caller that has to wait for the commit thus finds its watch already ended, and the board needs no
knowledge of roles. The node marks the board as behind from each input to the core until the changes have been passed on, and
the mount raises the board's size before it shows a larger one.

Four pollers make 18 million calls a second, against 25,000 through the mount, and sizes lag no more (p99 275 ms against 297).
Missing names still go to the mount, at 36,000 a second.

## Programs that never call `write`

The benchmark's programs call `read` and `write`. Timing ordinary tools showed that `head`, `tr`, `seq` and `tee` wrote at 0.35 GB/s, where `dd` at 4 KiB made 2.7.
We had believed, and the manual said, that stdio takes its buffer's size from `st_blksize`. `strace` showed 8 KiB: glibc only ever lowers it. And it calls the kernel from
within, past any preloaded `write`. C++'s streams were worse, as they pass anything of 1 KiB or more straight to `writev`.

| Option | Verdict |
|---|---|
| `setvbuf` with a larger buffer, from hooks on `fopen` | Reasoned. A follower would block for the whole buffer, and a slow writer's bytes would show later, so programs would behave differently with the library |
| `fopencookie` | Reasoned. Such a stream has no descriptor, and `stdout` cannot become one |
| A table of our own for each stream | glibc refuses a table that is not its own |
| Replace the read, write and seek entries of glibc's exported table | Chosen. Buffering is unchanged. It costs three pairs of `mprotect` at the start, which did not show in 1,000 starts of `/bin/true` (0.81 to 0.91 ms, against 0.77 to 0.93) |

| One pair, records of 2,880 bytes, plain, GB/s in three alternate runs | Before | After |
|---|---|---|
| `fwrite` and `fread` | 0.36, 0.38, 0.38 | 1.5, 5.3, 5.4 |
| `ofstream` and `ifstream` | 0.15, 0.14, 0.14 | 4.4, 4.5, 4.4 |

The 1.5 was the first large file on that cluster.

Writers that open `O_RDWR` or `O_APPEND` still make 0.2 GB/s at 4 KiB, and cfitsio is one. The kernel's size could be raised ahead of the ring with
`FUSE_NOTIFY_STORE`, so that a mapping never ends early. That was not built: it would have to be right for `mmap`, `sendfile` and io_uring on every kernel.

## Shipping it

The library is `no_std` and 27 KB, with no destructors, so that a cancelled thread can unwind through it. `build.rs` compiles it
with `rustc`, and it is embedded in `weir`. It is served from a file, not from `/proc/PID/fd` of `weir run`: a daemon that outlived
its task would load whatever a later process with that id had open.

The CPU time of starting `/bin/true` did not change measurably (1.3 to 1.9 ms either
way, on a busy machine). Three million one-byte reads and writes on `/dev/zero` took 5 to 25 ns a call longer.
