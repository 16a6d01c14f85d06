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
