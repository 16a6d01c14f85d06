# Where bursts stand

**No goal for a scan's speed has been shown to be met, nor any for the everyday calls.** A commit costs its leader a fifth less, and so does a scan's first create in time. An image on one host comes no sooner. The redesign around one loop for each file was not built.

## The figures

"Before" is the start of this work, during 0.12.0. The first figure in brackets is that of 0.11.0. Bold figures miss their goals.
Three figures in a cell are three runs in turn on an idle virtual machine with 32 AMD EPYC cores, of e48b24bd and 1d01212c. Other work landed between those.

| | Before | Now | Goal | Method |
|---|---|---|---|---|
| 500 machines, small chunks: last close to the listing, s | (0.5 to 0.7) 0.37 on 260 machines | **0.39** in the median of [178 scans](full-size-workers.md), one a second, and 1.1 in the worst | 0.15 | `weir bench night --preset full --chunk 128KB` |
| 500 machines, a scan a second for five minutes: the slowest 1% of images, s | (7.9) 1.74, in 30 scans | **1.64**, and flat, for three minutes. Three machines were then slowed, and one fell a minute behind | 0.5, and flat | The same with `--scan-seconds 1` |
| A writer's `mkdir` and create on 500 machines, slowest 1%, s | (0.74) 0.46 to 0.92 | **0.32 to 0.89** | 0.1 | The same nights |
| 50 hosts on one machine, 160 chunks four times a second: the worst image, s | (0.23 to 0.45) 0.19, 0.21, 0.20 | **0.26, 0.18, 0.18** | 0.08 | `weir bench night --preset rapid --scans 40 --seed 11`, from the scan's end |
| The same night's median image, s | 0.156, 0.165, 0.159 | 0.168, 0.159, 0.146 | | The same |
| Its median `mkdir` and create, ms | 70, 76, 71 | 60, 59, 55 | | The same |
| The leaders' time for a commit, µs | 28.7, 27.6, 22.2 | 20.2, 21.3, 21.8 | | `weir-measure burst --nodes 500 --scans 1 --message-us 20` |
| Five nodes on eight cores, 1,600 chunks of 100 KB: firing; image; CPU a chunk, ms | (860 to 983; 1,104 to 1,299; 9.5) | **822 (658 to 1,249); 1,002 (839 to 1,480); 9.2 (8.7 to 11.3)** | 150; 250; 3.5 | `weir-telescope` under `weir run`, three scans with no gap between them. The goal was set with gaps of 3 s, where 0.11.0 took 500 to 630; 620 to 830; 10, but that option has gone |
| Catalog CPU a chunk on 200 servers, times that on five | (11) | Not measured | 2 | In the simulator, a node's traffic grows by under half from 40 nodes to 160, which a test demands |
| 2,000 simulated nodes, 6,400 chunks: the last listing, s | (4.6 to 7.9) 1.4 and 2.7 | **1.25 and 1.10** | 0.25 | `weir-measure burst --nodes 2000 --scans 2 --message-us 60 --core-percent 150`, side by side on a very busy machine |
| 500 simulated nodes, the same, four scans | 0.22 to 0.28 | **0.19 to 0.23** | 0.15 | Likewise. On 260 it was 0.15 to 0.29, and is 0.20 to 0.23, so these gains are near the noise |
| Creates a second into one directory, 256 writers | (2,400 to 4,300) 4,747, 4,629, 4,834 | **5,013, 4,796, 4,669** | 22,000 | Five nodes on eight cores, with the tasks' starts |
| Small files a second, 64 pairs | (2,000) 2,734, 2,618, 2,766 | **2,674, 2,688, 2,501** | 10,000 | The same |

The row of five nodes has the median and range of [three runs of f48554ae](timing-the-release-0.12.0.md#tasks-and-bursts). Its ranges overlap 0.11.0's, which are from another machine, so it shows neither a gain nor a loss.

| Everyday calls, µs each | Before | Now | On a disk | Method |
|---|---|---|---|---|
| `rm -r` | 1,703, 1,777, 1,573 | **1,435, 1,687, 1,565** | 15 to 22 | 2,000 files, on the same five nodes |
| `ls -l` | 98, 117, 102 | **88, 104, 107** | 7 to 9 | 8,000 names, on a node that wrote none |
| `cat` of small files | 401, 487, 391 | **386, 428, 385** | 20 to 22 | The same files, on a node that wrote half |
| `stat` of a growing file | 282, 271, 257 | 257, 248, 275 | Not timed | A shell polls 5,000 files in turn, so the library's board does not serve it |
| The servers' CPU for that | (650) 307, 277, 271 | 269, 261, 290 | | With the upkeep of those files' sizes |

The goal for these is ten times a disk, or twice their limit. `ls -l` takes 12 to 16 times a disk, `cat` 18 to 20, and `rm -r` 65 to 96. None of them was changed, and none has gained.

## The design's steps

| Step | State |
|---|---|
| A node hears only of the names that it waits for | [Built](what-a-node-hears.md) |
| No timer on an idle path | So it is. On 50 simulated nodes with a round trip of 0.1 ms and free processors, the listing comes 3.5 ms after the last close. Three waits remain, each only behind other work |
| Commits before creates | [Tried, and lost](where-a-burst-waits.md#what-lost-or-was-not-built) |
| Five round trips before the listing, not nine | Six. The second copy's holder does not propose the commit, and the question about disks still comes before it |
| A lost `mkdir` race logs nothing | Built, and [its losers now wait less](a-scans-first-creates.md) |
| A small common part for `Generation` and `ShardOp`; one encoding of an entry | [Built, except for `ShardOp`](what-a-commit-costs.md) |
| One loop for each file, a thread for each group, lookups on snapshots | Not built. [Thin slices lost](what-a-chunk-costs.md#what-lost-or-was-not-built), and the mutex is a few ms of a burst's 400 |
| Fewer kernel requests | Not built. A chunk of the `rapid` night makes 59 |
| The library reports a clean close | Not built |
| The simulator has costs from real runs | [Fitted to 260 machines](where-a-burst-waits.md#the-simulator), and too quick at 500 by a factor of 1.2 to 2. It leaves out the kernel's lock on a folder |
| Tests that count | Kernel requests, catalog requests and a node's bytes are counted. Round trips in series and wake-ups are not |

## What stands in the way

**On many machines: one directory has one leader.** A commit takes it [88,000 instructions, with no large part](what-a-commit-costs.md#where-the-rest-goes), beside the kernel's work for its packets. Two leaders in series each take all of a scan's commits.
At the 40 to 100 µs that were traced, less a fifth, 1,600 commits need 0.10 to 0.26 s of the two. Only spreading a directory's names over several logs, with one that counts them, would remove that.

**On one host: a rank's kernel requests.** In a `rapid` night of 12 scans on a half-busy machine, the median scan's last close was 12 ms late, the listing came 48 ms after it, reading took 62 ms, and the plane 9. In the nights of 40 scans, the listing came after 55 to 67 ms, and reading ended after 127 to 147.
A rank reads 40 files, each in ten requests in a row: three lookups, the open, five reads and the flush. They took 50 µs each when nothing else ran, and 150 on average, since the next scan's creates keep three quarters of the cores busy just then.
The library neither opens ahead nor maps a file under `until-read` of this size, because the mount must know what was read. Serving those from shared memory, with the reads reported afterwards, should remove most of the reading, but the listing alone nearly fills the goal.

**`rm -r` waits for a disk for each name.** A removal may not return ahead of the log, and `rm` makes one at a time. So its limit is one `fdatasync`, two round trips between nodes, and two kernel requests.
Beside the runs above, five `fdatasync`s at once took 0.35 ms each, a round trip over loopback 0.08, and two requests at most 0.1. That makes 0.6 ms, and a removal takes 2.4 to 2.8 times as long.
On three servers it wakes 28 threads, about 12 of them in a row, since links, the log and FUSE each have their own. `weir rm -r` removes them in batches.

**`ls -l` makes two kernel requests for each name,** one for the folder and one for the file. Waking threads for them is over two fifths of the server's time, and no function of weir's own reaches 2%.
The kernel [cannot keep names exactly](what-a-chunk-costs.md#what-lost-or-was-not-built) without leases that a rename waits for. An open of a small file and a `stat` of a growing one have the same flat profile.

**A create wakes 18 threads,** over three servers with 16 writers, and the kernel takes half of their time. The prototype that set the goal handles a file in one loop.
