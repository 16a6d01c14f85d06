# What an attempt costs

The plan was to take attempts off the root group: to log a start with its claim, and to shard the queues. A profile put the time elsewhere.

This is the CPU for one chunk, from ingest to image, by `perf` on eight cores of a busy machine. There were five servers, and scans of 1,600 chunks of 100 KB. It is one run of 84f244c1.

| Where | ms |
|---|---|
| The worker, and a new `weir run` for each attempt | 10 |
| The catalog's threads, for all groups | 4.3, of which 1.0 counted workers' loads |
| The servers' other tasks | 3.4 |
| The step's own program | 3.2 |
| FUSE threads | 3.0 |
| All, with ingest and the kernel's own work | 28 |

## What was built

| Change | What it saves |
|---|---|
| The root group keeps each worker's load, and looks only at claims that have changed | A pass over all claims for each entry |
| A worker keeps *runners*, each a `weir run` that runs one attempt after another | Starting that program, reading the cluster's file and connecting, for each attempt |
| An attempt looks at its match and its output together | Its command's first look at the output's folder. Looks at one directory from one node already shared a request |
| A new scout takes the newest folders first, and reports as it goes | The wait for its whole survey before any new match runs |

A runner is not used again after a failure, or if its attempt has left a daemon, which would be taken for a part of the next.

## What was not built

| Option | Why not |
|---|---|
| The worker forks each command itself | The server knows a task's programs by their ancestor, and a task's orphans need a process of its own to adopt them. A runner is that process, and costs one fork |
| Log a start with its claim | A claim that is sent to a dead or silent node would then be a running task. It would use up an attempt, and need a fence before another worker could have it. |
| Look at the match while the start is being logged | Commit 2f3ab060 did, for first attempts, and it lost data. After `weir reset`, a repeat passes for a first attempt, and its start waits until the earlier success has freed its input. The look was older than that, so the command ran, and cleared its output. Independent testing found it, and it was in no release |
| Shard the queues | The root group would still decide each success, since steps, fences and freeing are its. To decide in the output's shard needs a state of doubt in the root group for each lost, moved or repeated attempt. It would save one round trip between a close and its commit |

So the root group still takes a start, an end and a report of the commits for each attempt, and one more entry under `"until-read"`. Neither a start with its claim nor sharded queues were simulated, and what they would give on 500 machines is not known.

## Timed, with each leader's share

`bench/attempts/attempts.py` is the scan that was profiled above, with programs that only copy and check: 1,600 chunks of 100 KB, written over 5 s, with 3 s between scans. It reads each thread's CPU time from `/proc`.
These are three runs of a throwaway release build: fb1aa01c with this benchmark, the fixes for power cuts and a switch for `posix_spawn`. The machine had 32 virtual cores of an AMD EPYC, and ran nothing else. A night's time is the median of its inner scans.

| Five nodes, eight cores | Result | CPU each, ms | Catalog, log | FUSE | Links, runtime, rest | Outside the servers | Cores busy | Root leader's thread | Busiest shard leader's |
|---|---|---|---|---|---|---|---|---|---|
| `work`, ms to the firing | 789, 870, 969 | 13.7 to 17.1 | 3.5, 0.6 | 2.6 | 1.4, 2.5, 0.5 | 3.9 | 34 to 43% | 12 to 15% | 14 to 18% |
| `run`, the same | 389, 399, 437 | 7.6 to 9.0 | 1.7, 0.2 | 1.9 | 1.1, 1.1, 0.4 | 1.2 | 19 to 23% | 5 to 7% | 8 to 10% |
| `true`, tasks a second | 1,427, 1,455, 1,538 | 4.6 to 5.0 | 1.3, 0.3 | 0 | 0, 0.8, 0 | 2.4 | 88 to 91% | 46 to 49% | 41 to 44% |
| `output`, the same | 618, 764, 782 | 8.6 to 11.4 | 2.9, 0.7 | 0.7 | 0.2, 1.6, 0 | 2.5 | 83 to 88% | 46 to 50% | 50 to 51% |

The parts are those of the middle run. A node's one catalog thread serves all its groups, so a leader's share includes following the others.

| 16 nodes, 32 cores | Result | Cores busy | Root leader's thread | Busiest shard leader's |
|---|---|---|---|---|
| `true`, tasks a second | 3,721, 4,033, 4,283 | 64 to 69% | 60 to 64% | 49 to 52% |
| `work` with 500 workers, scans of 1 s that are 2 s apart: ms to the firing | 306, 321, 339 | 32 to 35% | 19 to 21% | 26 to 28% |
| The same with a scan every second | 1,661, 2,220, 2,683, and writers closed 1.5 to 8.2 s late | 93 to 94% | 45 to 55% | 54 to 60% |

**On one machine the root group is not the obstacle.** In the rates the cores are nearly full, and the root's leader is not. It logs 4,000 attempts a second on under two thirds of one thread, and under `work` a shard's leader is busier.
The shares under `work` are of whole scans, and the burst was not sampled alone. But with four times the cores, on 16 nodes, it fires 2.7 times as soon. A scan a second needs 30 cores at 19 ms a chunk, so this machine cannot keep up, whatever the queues do.
On separate machines that CPU is spread out, and the two leaders are what is left. At 1,600 attempts a second with 500 workers, each was about half busy. That does not include a real network's packets, one for each of 500 nodes.

No cost stands out. In a profile of `work`, no function of weir's own has over 1.5% of the time. The largest single cost is starting the command.

| For a chunk under `work`, by `--count` with 200 chunks | 0.11.0 | Now |
|---|---|---|
| Catalog requests, without ingest's own tasks | 16.4 | 9.6 |
| Of those, changes in the root group | 6 | 3.1: `StartTask`, `EndTask`, `Committed`, and a share of a `Report`. A claim is no entry of its own |
| Changes in shards | | 4: two creates and two commits |
| `Sync` | | 2.1, since a node's attempts share them. One that runs alone makes 5 |
| Round trips in series, from the last close to the listing | 17 | 10: the raw chunk's seal (1) and commit (2), the output's seal beside the question about disks (1), `EndTask` (2), its commit (2), and the imager's `Resume` (2) |

The round trips were counted from the code and the order of the requests in a trace. A logged change takes two.

## Two more cuts

| Change | Its own gain | Test in `work costs` |
|---|---|---|
| A command is started by a `clone` that shares its runner's memory until the `exec` | The runner took about 50 page faults for an attempt, and now takes none. Its ceiling, `posix_spawn`, was timed in the runs above: `true` went to 1,598, 1,661 and 1,860 a second, and from 2.4 to 1.8 ms outside the servers | The runner takes under 5 page faults for an attempt |
| A task that frees `"until-read"` files finds their holders in its views | One catalog request for each input, up to 2,048, all between an imager's exit and its commit. That was 1,600 for a scan at one shard's leader, and two round trips in series for each 64. It was not timed | Fewer such requests than inputs |

`posix_spawn` itself cannot be used, since it cannot make the command die with its `weir run`.

| Option | Why not |
|---|---|
| Skip the workers' waiting questions at entries that bring none of them news | With 400 workers, they were about 6% of the root leader's thread in a profile, and that thread is not full |
| Send `Committed` later, with the next request | It is off the path to the firing already, and the attempt's slot and inputs wait for it |
| Skip the `Sync` of a match's path | The look that it serves keeps a repeat from destroying a result |
