# The cost of a byte

## The problem

Four pairs made 1.1 to 1.5 times SST's speed without encryption, where the goal is 2, and fell behind SST with it. All 8 cores
are busy, so speed is CPU time: twice SST needs about 0.52 CPU-s/GB, and weir spent 0.8.

**The goal is still missed.** The changes below gain a fifth at 4 KiB, and less otherwise.

Runs of one build varied from 4 to 9 GB/s, with the other work on the host and the first touch of memory. So each option had a
cluster of its own, all stayed up, and the four pairs ran on them in turn, 5 to 9 times, with the catalog on tmpfs. A gain is the median
of the ratios. Anything under 4% is within the noise. The machine was a VM on AMD EPYC family 26, at 64 KiB unless said.

## Where it went

| At commit da61ac0, without encryption | CPU-s/GB |
|---|---|
| TCP without its copy, for packets of 64 KiB | 0.17 |
| The kernel's copy from the socket to the arena | 0.12 |
| Ring to arena, and arena to ring | 0.12 |
| Waking threads and switching to them | 0.10 |
| The programs' two copies | 0.06 |
| Making and checking the bytes | 0.045 |
| Two checksums | 0.045 |
| The catalog, first touches, and all the rest | 0.16 |

The first guess was that copies dominate. They are about a third. A wake-up costs about 10 µs on this VM, and every copy either
writes to cold memory or reads from another core, at 15 GB/s where a core's own cache gives 110. At 1 MiB two cores spent 0.68 CPU-s/GB
and eight spent 0.87, so about a fifth is contention.

## Kept

| Change | Gain |
|---|---|
| Long writes go to the arena past the caches, and are checksummed in the same pass | 5 to 7%; 10% encrypted. The same loop with ordinary stores gained nothing |
| Batches of 512 KiB through a ring, not 256 | 6% in one series, nothing in another |
| Frames that nobody waits for come to a hot buffer first, and go on past the caches | 1 to 7%, in four series. Done for every frame, it lost 3% |
| A frame's last bytes share a packet with the next frame | 2% of CPU |
| A ring copies 256 KiB at a time | 4% of CPU at 1 MiB, where the programs' copies had cost twice as much as at 64 KiB |
| No `fcntl` on each call of a program with one thread | About 12% at 4 KiB |

**The `fcntl`** proved that a descriptor still meant the ring's file. A live server closes the ring before `close` returns, so that leaves
two cases: another thread takes the number while `close` is running, or the server is dead. glibc has a flag for the first. For the second,
the ring's thread holds a robust futex, which the kernel marks before it lets go of `/dev/fuse`. The list of that futex is private to the
server. A robust `pthread_mutex` would have kept its pointers where a program can scribble. `pread` and `pwrite` keep the check, as they have
no `lseek` whose result would be a second witness.

The receiver still checksums what it has decrypted. That costs 2%, and nothing else would notice damage to the home's memory between the write and the send.

## Records of weir's own

TLS's records of 16 KiB pass through three buffers in rustls. Commit bfb9304 left TLS after the greeting, took keys from its exporter, and
sealed AES-GCM records of 256 KiB straight from the arena. That was 10% faster, and an idle connection held 16 KiB where it holds 80 and rustls's buffers.

It was taken out again. Two readings found no flaw in it, but it made weir the keeper of a security protocol, with its own nonces and changes of key,
that nobody else has examined, in the default configuration. A tenth does not pay for that, and would not have reached the goal of twice SST. Keeping TLS's
format without the copies needs rustls's unbuffered interface, or a kernel with TLS offload, which this one lacks.

## The result

The encrypted figures in this section include those records, so they are about a tenth better than what was kept.

| GB/s (CPU-s/GB), da61ac0 and then 2df2deb | 4 KiB | 64 KiB | 1 MiB |
|---|---|---|---|
| Plain | 6.5 (1.04), 7.8 (0.88) | 8.1 (0.78), 8.0 (0.76) | 7.1 (0.91), 8.1 (0.76) |
| Encrypted | 4.3 (1.44), 5.5 (1.14) | 4.8 (1.18), 5.8 (0.98) | 4.7 (1.30), 5.7 (1.04) |
| Plain, on 2 cores | 1.8 (1.12), 2.6 (0.77) | | 2.9 (0.68), 2.9 (0.69) |
| Encrypted, on 2 cores | 1.7 (1.18), 2.2 (0.89) | | 1.9 (1.01), 2.5 (0.79) |

The gains do not add up: plain at 64 KiB, where each was measured, ended 1 to 9% faster, by the series. In two runs of `weir bench pairs`, weir made 1.8 to 1.9, 1.5 to 1.7
and 1.5 to 1.6 times SST's speed plain, and 1.4 to 1.5, 1.2 to 1.4 and 1.1 to 1.2 times encrypted. That flatters it, as the busy host slowed SST more: da61ac0 made 1.4 to 1.9 times
plain in the same series.

On a crowded VM of family 25, three runs gave medians of 1.2 times SST plain and **0.6 to 0.8 encrypted**, with 7 to 17% less CPU than before. There
encryption adds 1.2 CPU-s/GB, against 0.25 on family 26. The likely cause, not profiled: aws-lc has wide AES-GCM only for AVX-512, which family 25 lacks.
The `ring` crate has it for AVX2, and was not tried.

Nothing new polls, and each thread that sends or receives keeps up to 528 KiB more. `weir bench latency` showed no change beyond its noise, which was large.

## Tried and dropped

These were switches in a scratch build, and are in no commit.

| Option | Against the build without it |
|---|---|
| The ring's thread sends | 0.95 to 1.01 |
| The same, pacing the writer to the socket so that bytes are sent from the cache: by copying, by lending pages | 0.79, 0.80 |
| The ring's thread follows its program from core to core | 1.00 |
| Spinning with `sched_yield` for 50 to 200 µs before each sleep | 0.99 to 1.06, with no less CPU |
| Rings of 4 MiB; the same with a wake-up each 1 or 2 MiB; 2 MiB for readers alone | 0.89; 0.94; 0.97 |
| Socket buffers of 256 KiB to 1 MiB, with or without encryption | 0.92 to 1.00 |
| `SO_RCVLOWAT` for a frame's length | No gain in single runs |
| Zeroing a block just before the kernel copies into it | 0.97 to 1.04: the zeroing costs what the copy saves |
| Yielding to other tasks each 8 MiB, not each 1; four runtime threads, not eight | 1.01 to 1.04; 0.99 to 1.04 |
| A lower priority for the writers' server; `SCHED_BATCH` for all | 1.02; 1.02 |
| The streaming copy in 512-bit vectors | 2% of CPU, which is not worth a second loop |

Pacing was the best hope, since plain TCP between the programs is fast by being hot. It did halve the cost of the receiver's copy. But stages in
lockstep sleep at every step, and the wake-ups cost more than the cold memory had.

## A thread for each link

One pair on one core cost 0.35 CPU-s/GB, and on two cores 0.41, where four pairs on eight cost 0.55. So the rest of the gap was traffic between cores: on this
VM a cache line takes about 370 ns there and back. The links ran on tokio's pool, where one worker watches the sockets and wakes another, and a task moves with each wake-up.

Each link now stays on one of up to eight single-threaded runtimes (efb144a). A thread for every link was the first version, and is as fast, but 500 peers
may have four links each. The price is that a link's two directions share a core, and that two busy links may share one. These are five alternate runs on a loaded host:

| GB/s, before and after | 4 KiB | 64 KiB | 1 MiB |
|---|---|---|---|
| Plain | 10.1, 10.7 | 11.5, 12.2 | 10.5, 11.7 |
| Encrypted | 7.1, 8.3 | 7.8, 9.2 | 7.2, 8.5 |
| SST | 5.8 | 7.2 | 8.9 |

These were tried on top of that, as switches in a scratch build, and are in no commit:

| Option | Against the build without it |
|---|---|
| The server's threads move to the core of the program that they serve | 0.97 to 1.08 |
| The same, and a waiting program yields for 0.5 ms before it sleeps, so that it stays there | 1.08 at 64 KiB, 0.96 at 1 MiB |
| The same moves, with each program bound to a core from outside | 1.23 to 1.28 at 64 KiB, which is twice SST; 0.89 in one series at 1 MiB |
| The ring's thread sends; ordinary stores; no hot buffer | 0.93 to 1.02 |
| An encrypter for rustls that seals records from the arena, without its first copy | 0.95, then 1.01 |
| TLS writes of 520 KiB, reads of 256 KiB, or both | 0.99, 1.01, 1.03 |
| At 4 KiB, prefetching the next call's part of the ring: readers, writers | 1.03, 0.91 |

Only binding the programs reached the goal, and weir must not bind them: their threads and children would inherit it, and the benchmark would then
flatter us against peers that run unbound.

The encrypter was a wrong guess. The copy was 5% of all CPU, and we expected the cipher to hide the wait for memory behind its own work. In the profile the cipher
grew by just what the copy had cost.

## Another library for AES

aws-lc has wide AES-GCM only for AVX-512, and `ring` only for AVX2. Sealing records of 16 KiB on one core of family 26, aws-lc made 20.5 GB/s and `ring` 9.9.
With AVX-512 hidden by `OPENSSL_ia32cap`, aws-lc made 3.2. So a processor that has VAES and no AVX-512 now takes the same cipher from `ring`.

**No gain has been seen in weir itself.** On a quiet VM of family 25, encrypted pairs made 2.2 to 3.0 GB/s at 2.3 to 2.8 CPU-s/GB afterwards, where an earlier series had
2.1 to 2.9 at 2.4 to 2.7. The two were not run in turn, and whether that VM shows VAES was not checked.

In a profile on family 26, the two ciphers were 7.8% of all CPU, and the servers' plain copies, most of them rustls's, 7.0%. rustls's unbuffered interface
[has since been tried](a-budget-for-each-byte.md#tls-without-its-copies).

## Reasoned at the time

[It has since been built](straight-into-memory.md).

**Readers copying from a mapping of the arena** would save the copy into the ring and the thread that makes it, about a tenth. Huge pages are
no obstacle after all, as `MADV_COLLAPSE` ignores the setting for shared memory. But every page that a reader touched would count in its resident
size, on which schedulers kill jobs, and a mapping cannot be confined to one file's blocks without a call for each.

Even with that, and with half of the wake-ups gone, about 0.6 CPU-s/GB would remain. SST pays for the same TCP, keeps no copy, and has two threads
where weir has six. Twice its speed on one host seems to be out of this design's reach at 64 KiB and over.
