# Where slow and full nodes stand

The aim was that no slow, silent, full or crashed node stops the telescope. **On one host, the nights with a full cluster, a busy node, a crash or a slow link to the root's leader now meet their goals. Those with a slow link to a worker miss theirs.** A growing file still cannot leave its node, and work that is only four times as slow as a short task's is not moved.

## Method

Servers ran on one host, each with an address of its own, and a slow link was a network namespace with a rate limit. Every byte was checked. The programs are small ones outside this repository.
"Before" is release 0.11.0. "Busy host" is this release in a build for debugging, on cores that other work kept full, and each of its times is from one night. "Idle" is a release build of f48554ae on [an idle virtual machine with 32 cores](timing-the-release-0.12.0.md#slow-and-crashed-nodes), with the median and range of three nights.
Four of those nights ran at once, each on eight cores of its own.
Unless a row says otherwise, twelve servers took sixteen chunks of 8 MB every 2 s. That is 64 MB/s, and is not the observatory's peak.

## The figures

| | Before | Busy host | Idle | Goal |
|---|---|---|---|---|
| Scans of 76% of eight nodes, flat out: nights that end | 4 of 10 | 20 of 20 | | All |
| One node's chunks 50 times as large: images | 0 or 1 of 4 | 4 of 4 | | All |
| A straggler, with tight memory: a healthy writer's longest call; the latest image, s | 16; 20 | 0.11; 1.5, and 0.80; 2.5 in another night, whose longest call came before the fault | 0.04 (0.04 to 0.18); 1.6 (1.3 to 1.6) | 0.25; 3 |
| A calibrator behind 20 Mbit/s: the latest image, s | 55 | 2.2 | **4.4 (3.7 to 5.1)** | 3 |
| An imager behind 20 Mbit/s | | 2.5 | **3.4 and 3.7. The third night had only 6 of its 10 images** 15 s after its last scan | 3 |
| The root's leader behind 1 Mbit/s | 22 and growing | 2.1 | 2.2 (1.8 to 2.7) | 3 |
| A follower that sends 58% of what its chunk needs, in scans of 12 s | 3.4, before [early moves](moving-slow-work.md#a-follower-that-trails) | 0.2 to 0.4 | 0.36 (0.30 to 0.37) | |
| 500 machines, with a node silent from 2 s before the close | 26 | [4.0](full-size-0.12.0.md), earlier in this release. [11.1](full-size-workers.md) in the last run, held by a move for trailing; its own chunks had committed after 4.5 | | 2, and twice the time to send its largest chunk |
| A scan a second, with one worker of eight at a quarter of the speed: the typical image; the latest of 25 | Not measured | 0.48; 0.68 | 0.45 in each night; 0.46 (0.46 to 0.49) | 0.5 for the slowest 1%, with 1% of the workers slow |
| An ingest server is killed under `--supervise`: chunks lost; the latest image, s | Its bands, for the night | Its 4 open ones; 2.5, with a `deadline` of 2 s | 4; 2.2, in each night | Its open chunks |
| It is paused for 12 s | The same | Its 4 open ones; 2.3 | 4; 2.2, in each night | Its open chunks |

**A worker behind a slow link misses,** in all six nights on the idle machine, although it had met the goal on the busy host. One of those nights was stopped with four images still to come. Its logs were not kept, so it is not known whether they would have come, or why they were late. No image was wrong.

**The silent node misses.** It is found after 1.7 s, since heartbeats come once a second, and its chunks are then calibrated again from their first byte. Quicker heartbeats would take about a second off, for 5,000 packets a second at the root.

**The worker at a quarter of the speed is not avoided.** Images came within 0.5 s on the idle machine only because its tasks are that short, and on the busy host they missed. Its tasks took 0.4 s where the others took 0.1, and nearly every image waited for one. Nothing under half a second is reported, and nothing under a second is moved, so that node is never found.
Reporting each attempt's time with its success would find it. A hundred workers were not run.

## The five aims

| Aim | Where it stands |
|---|---|
| A full cluster always drains | [Admission by scan](admission-by-scan.md) drains the real nights above. In the model, 2 of 2,000 nights stop with scans of 70% of the cluster. A scan that cannot fit is named in status, and is not refused. There is no single budget for files and the heap |
| A busy node uses the cluster's room | Its committed files move. [A growing one does not](#a-growing-file-cannot-move) |
| Slow work moves before the scan ends | [It does](moving-slow-work.md), in the scan's first half, and after the close. Racing was not built, since a name has one growing generation. Slow links were tried, and slow cores were not |
| A slow node carries nothing for others | Built for leaders, gateways, relays and new second copies, and status names it. The root's leader is tried for its link only up to 32 nodes |
| A crash costs only the open files | [Built](a-server-that-comes-back.md), with `--supervise` and `weir restart` |

Leaders' faults were not tried at peak traffic. The table's nights are not among the fault tests, which force a move, a full node and a crash, and time nothing.

## A growing file cannot move

It is met only with no overflow, and only by a file, or the files that grow together on a node, of over a third of that node's memory and spill. In the full-size night the largest chunk is about 1 GB, on nodes with 23 GB or more.

| | With no overflow | With one |
|---|---|---|
| One file of 1 GB, on ten nodes of 512 MiB | It stalled for 10 s at 499 MB and got `ENOSPC`, with eight nodes empty | Written and read in 4.1 s, with a longest write of 0.1 s |
| Chunks of 100 MB, four at once on a node of 384 MiB | A write waited 3.5 s with the cluster 45% full, and nothing was lost | Not run |

In the model, each night that stops has such a chunk, and a node that is 93% full of files which nearly all still grow. These are the nights that stop, of seeds 500 to 1,999. No change was kept.

| The largest scan's part of the cluster | 70% | 80% |
|---|---|---|
| As it is | 2 | 5 |
| Growing second copies move too | 2 | 7 |
| A node reserves what it held of its largest scan, if that is more than its even part | 2 | 5 |
| It reserves a quarter more | 1 | 4 |
| The next scan leaves 16 times what the oldest lacks, and not 4 | 1 | 4 |
| The second, fourth and fifth of these together | 1 | 3 |
| **Any growing copy moves, the home's too** | **0** | 2 |

So no tuning of admission ends them. That takes a file whose extents have holders of their own, which changes the catalog, the commit and repair.

## The memory limit

A server of 32 MiB may have 128 resident. These are the peaks of the tests that came nearest, in MiB, from one run each on a busy host. The last column was optimised as the project's own tests are, and the others less.

| Test in `memory` | Before | With the first two changes | With all | Optimised |
|---|---|---|---|---|
| Stalled writes that fit neither the disk nor the cap | 122 | 110 | 114 | 110 |
| 10,000 files that end while their node is cut off | 121 | 117 | 109 | 108 |
| More waiting calls than fit | 118 | 118 | 90 | 88 |
| 10,000 open files beside large writes | 118 | 115 | 113 | 112 |
| A full node with all the locks that it takes | 110 | 111 | 114 | 112 |
| A full node with all the open files that it takes | 109 | 107 | 103 | 105 |

1. A stalled write was let wait on the heap by what was resident, just after the program's pages had been let go. Those come back, so they now count, and the margin is 24 MiB where it was 16.
2. The process is measured as names are used, and writers leave the pieces that are owed to the heap. A growing file's state is 350 bytes smaller.
3. Pieces that were left empty for the heap counted as in use, so as many again were faulted in for writers that never came. Measuring more often had made that 10 MiB worse for waiting calls.
4. A waiting call held room for mending directories and for rarer waits. Those are now allocated when they are needed.

A busy server of 64 MiB must keep its own memory under 106 MiB, and rests at 98 to 100. A small server now lets go of the code that only its start needs, so 15 or 16 MiB of its program are resident, where a test demands under 22 and had found 20.
A generation's record also shrank between the second column and the third. A wrong guess: boxing the wait for a hidden name's directory saved nothing.

Outside the tests, [a start on a long log](bugs/starting-server-passes-its-memory.md) fell from 235 to 132 MiB of 160. As many open inputs as a node allows fell from 128 to 109 of 128, since from 12,000 on an `open` is refused if the process is within 16 MiB of its limit.
[Thousands of tasks and the scout's folders](bugs/open-inputs-outgrow-memory.md) and [scattered writes in the overflow](bugs/overflow-lets-a-server-outgrow-its-memory.md) still pass the limit. Each would need a refusal that fails a night which now ends well, or records that are paged out.
