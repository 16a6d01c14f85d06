# The road from `baseline`

`baseline` is 897602e, the first commit that ran a night. Its demo took 0.06 s from the last close to the last image, against 1.85 s
staged.

## At c19926b

`baseline` and c19926b ran alternately, three times each, by the method of the next section, on an idle VM of family 25. Each cell has the runs in order.

| Encrypted | `baseline` | c19926b |
|---|---|---|
| Pairs at 4 KiB, GB/s | 0.17, 0.20, 0.19 | 2.5, 2.1, 2.7 |
| Pairs at 1 MiB, GB/s | 2.2, 2.6, 2.8 | 2.7, 2.5, 2.6 |
| Flat-out night, GB/s | 0.43, 0.75, 0.74 | 1.01, 0.88, 1.00 |
| Flat-out night, last close to last image, s | 2.5, 0.76, 0.83 | 0.30, 0.41, 0.29 |
| Flat-out night, longest writer stall, ms | 244, 84, 84 | **130, 149, 192** |
| Paced night, last close to last image, s | 0.57, 0.79, 1.14 | 1.00, 0.62, 0.65 |

Small calls are 13 times as fast and a flat-out night 1.35 times, with a longer stall. **Encrypted pairs at 1 MiB and the paced night have still not moved** on this processor.

The same against 3a4dabe, with `pairs`, `small-files` and `directory --files 15000`. The mount's rows are from a second series, of four runs on a busier host.

| GB/s, unless said | 3a4dabe | c19926b |
|---|---|---|
| Plain pairs at 4 KiB | 4.0, 4.8, 4.6 | 4.7, 4.6, 5.4 |
| At 64 KiB | 4.6, 5.4, 5.4 | 5.5, 5.3, 6.3 |
| At 1 MiB | 5.0, 5.2, 5.1 | 5.3, 4.9, 5.6 |
| Encrypted pairs at 4 KiB | 2.2, 2.8, 2.6 | 2.7, 2.9, 2.8 |
| At 64 KiB | 2.8, 2.5, 2.6 | 2.8, 2.9, 3.4 |
| At 1 MiB | 2.6, 2.6, 2.7 | 2.7, 2.8, 3.1 |
| At 64 KiB on 2 cores: plain; encrypted | 2.0, 1.9, 2.3; 1.1, 0.9, 1.2 | 2.3, 1.8, 2.3; 1.2, 1.1, 1.2 |
| Small files a second | 2,250, 2,210, 2,460 | 2,190, 2,340, 2,290 |
| Creates a second on one node | 4,640, 5,080, 4,880 | 4,970, 4,890, 5,330 |
| Mount, encrypted, at 1 MiB | 1.6, 1.9, 2.1, 1.8 | 2.1, 2.3, 2.7, 2.3 |
| Mount, plain, at 64 KiB | 1.9, 1.5, 1.7, 1.8 | **1.2, 1.2, 1.5, 1.5** |

Encrypted pairs gained 7 to 10% here, half of what [link threads](the-cost-of-a-byte.md#a-thread-for-each-link) gave on family 26. Plain pairs and small files are within the noise,
although small files had gained a fifth on family 26. **The plain mount at 64 KiB lost 15% or more** in that series, and 1.66, 1.81, 2.36 against 1.80, 1.80, 1.77 in
the first. The likely cause, not traced: a link's one thread now answers a waiting `read` and takes the next frame in turn, where the pool could overlap them.

## Earlier, at a911b2f

`baseline` and a911b2f ran alternately, three times each, on 8 cores of an otherwise idle virtual machine (AMD EPYC, family 25), encrypted.
`baseline` ran `weir bench night --cores 8` and `weir bench pairs --cores 8 --systems tcp,weir --calls 4KiB,1MiB`, and a911b2f ran
`weir bench all --cores 8`. Each cell has the runs in order.

| | `baseline` | a911b2f |
|---|---|---|
| Pairs at 4 KiB, GB/s | 0.22, 0.19, 0.21 | 2.8, 2.2, 2.4 |
| Pairs at 1 MiB, GB/s | 3.0, 2.6, 2.5 | 3.4, 2.6, 2.6 |
| The same, as a share of plain TCP | 21%, 21%, 16% | 18%, 14%, 13% |
| Flat-out night, GB/s | 0.43, 0.79, 0.75 | 1.27, 0.98, 1.07 |
| Flat-out night, CPU-s/GB | 16.3, 9.1, 9.5 | 5.7, 7.1, 6.7 |
| Flat-out night, longest writer stall, ms | 425, 155, 94 | 71, 140, 142 |
| Paced night, last close to last image, s | 0.55, 0.70, 0.78 | 0.47, 0.70, 0.61 |
| The same, staged | 3.6, 2.8, 2.9 | 2.8, 3.6, 3.0 |

By medians, small calls are 12 times as fast, and a flat-out night 1.4 times. **Encrypted 1 MiB pairs, the paced night and the flat-out
stall have not moved beyond the noise.** The share of TCP fell because TCP was faster inside `bench all` (19 GB/s against 12 to 16); we do not know why.

An earlier comparison, with eb52559, gave 13 and 1.8 times. It rested on one night of `baseline`, as two others gave no figures.

## Since da61ac0

The same method on the same kind of machine, with `pairs --systems tcp,sst,weir,weir-plain`, `night`, `directory --files 10000`, and
a911b2f's `bench/capped-night.sh` for both. The mount's rows are from a second series, with `stat` and
`pairs --systems chain,weir-mount-plain --calls 64KiB`.

| | da61ac0 | a911b2f |
|---|---|---|
| Plain pairs at 4 KiB, GB/s | 4.7, 4.2, 4.5 | 4.6, 4.9, 5.2 |
| At 64 KiB | 5.8, 5.5, 4.7 | 5.7, 5.5, 5.4 |
| At 1 MiB | 5.3, 5.1, 4.3 | 5.2, 5.0, 5.3 |
| Encrypted pairs at 4 KiB, GB/s | 2.9, 2.7, 2.4 | 2.5, 2.9, 2.6 |
| At 64 KiB | 2.9, 2.8, 2.6 | 2.9, 3.1, 2.6 |
| At 1 MiB | 3.1, 2.5, 2.6 | 2.9, 2.9, 3.1 |
| SST at 4 KiB, GB/s | 3.3, 3.3, 3.2 | 3.3, 2.9, 3.2 |
| At 64 KiB | 4.6, 3.9, 3.9 | 3.7, 3.8, 4.1 |
| At 1 MiB | 5.2, 4.7, 4.7 | 4.9, 4.9, 4.6 |
| Flat-out night, GB/s | 1.04, 1.09, 1.09 | 1.23, 1.20, 1.10 |
| Flat-out night, last close to last image, s | 0.43, 0.42, 0.39 | 0.21, 0.24, 0.26 |
| Paced night, last close to last image, s | 0.68, 0.68, 0.45 | 0.48, 0.57, 0.72 |
| Paced night, times sooner than staged | 5.3, 4.2, 6.3 | 6.0, 5.0, 4.4 |
| Paced night, bytes sent for each written | 1.05, 1.06, 1.05 | 1.00, 1.00, 1.00 |
| Capped night, least time as a share of the night | 62%, 58%, 62% | 70%, **failed**, 70% |
| Capped night, bytes sent for each written | 1.10, 1.15, 1.10 | 1.02, **failed**, 1.01 |
| Creates a second on one node | 5,050, 5,150, 4,530 | 5,650, 5,330, 5,420 |
| Creates a second into one directory | 4,730, 4,220, 4,010 | 4,710, 5,050, 4,630 |
| Listing 10,000 names again, ms | 6.2, 6.1, 7.4 | **12.6, 9.2, 9.9** |
| Listing them with `stat`, s | 0.86, 0.74, 0.91 | 0.73, 0.66, 0.67 |
| Mount, plain pairs at 64 KiB, GB/s | 1.85, 2.08, 2.02 | **1.82, 1.81, 1.85** |
| The same, as a share of the bare chain | 62%, 66%, 74% | 72%, 91%, 61% |
| Mount, `stat` as a share of bare FUSE | 72%, 59%, 55% | 73%, 73%, 68% |
| The same for missing names | 60%, 51%, 53% | 53%, 58%, 51% |

The flat-out tail, the capped night and the bytes sent improved clearly, and creates and `ls -l` a little. Pairs and the paced night are within
the noise. A repeated listing is slower, and the mount's pairs may be, by a tenth.

The capped night that failed ended with a `weir run` at 125, and we kept only the end of its output. In 36 short nights on another host, two
ended with that code, both from "node … is not running on this host": the script waits for `weir status` to answer, not for every node. The script now waits until every node is up.

## The processor matters

At cfb1b3a, three faster virtual machines gave 7 to 8 GB/s plain and 5 to 6 encrypted (0.6 to 1.1 times SST), a paced night 13 to 20 times
sooner than staged, close to EOF in 2.5 to 3.6 ms at p99, 6,900 creates a second, and a mount ahead of the bare chain and level with bare FUSE.
On family 25 da61ac0 falls short of those too; its close to EOF was not measured there. The final code was not run whole on the faster kind.

## What moved it

| Change | Where it is told |
|---|---|
| Small calls through shared memory | [small-calls.md](small-calls.md) |
| Second copies go to the nodes that will read them: about one send a byte | [where-the-second-copy-goes.md](where-the-second-copy-goes.md) |
| Large readers skip the kernel's page cache | [node-ids.md](node-ids.md) |
| Larger TLS writes; the arena's pages were lent to plain sockets, for a time | [data-plane.md](data-plane.md) |
| Fewer thread hand-offs for a create | [creates.md](creates.md) |

## What is left

A third or more of a cold night's CPU is the first touch of the arena, which is dear on a virtual machine. Touching all of `--memory`
at the start would remove that from a short benchmark. We left it: a real night recycles its blocks within seconds, the work would
only move into `weir up`, and every idle server would hold its whole cap. This was reasoned, not built.
