# Sharing out a step's work, and running it again

## The problem

Files survived a node's death, and the night did not. With one calibration node killed, nobody ran its tasks again, its scan never
fired, nothing after it was freed, and the healthy writers stalled with the cluster 57% full. `weir retries` needs somebody awake.

`weir work` has to give each match one success at most, through any fault, and must not show a reader anything of an attempt that then
fails. The options below were reasoned, not built, unless they have numbers.

## Where the queue lives

| Option | For | Against |
|---|---|---|
| In each directory's shard | Scales with the shards; a create could queue its match in the same entry | Tasks start, end and are lost in the root group. A claim and its task would be in two logs, and every pair of their states needs a rule. Slots and "oldest scan first" span shards |
| Workers race to create lock files | No protocol | Each of 500 workers watches everything, and nobody keeps order or counts attempts |
| **In the root group** | A claim, its task's start, its success and its node's loss are entries of one log. The step's end is a function of one state | The root group's rate is the limit, as it already is for tasks |

A match costs a share of one entry for its report, and three for its start, its end and the word that its outputs have committed.
The root group keeps 16 bytes and a map's overhead for each success, until the file is freed or the step is reset.

The root group sees no directories. So one worker's node, the *scout*, follows the views and reports. If all did, each match would be
logged 500 times. A new scout, a reset, and the end of the input's writer each begin a *round*: a full pass over synced views, before which
older reports are refused. "Nothing more will come" is then just a round that began after the writer ended.

Workers are told by a question that the leader keeps waiting. The roster would have been less code, but each of its changes wakes every
waiter on every node.

## Outputs that commit all or none

An attempt's outputs lie in several shards, and its node may die between any two commits.

| Option | Why not |
|---|---|
| Commit each at the exit, then log the success, as `"exit"` does | A death in between leaves committed outputs of an attempt that is run again. A directory can fire on them |
| Log the success, then commit | A death in between leaves a success with failed outputs |
| A prepared state in each shard, which asks the root group after a death | One more entry a file, a fifth state for every reader of an entry, and a new duty for shard leaders |
| **Log the sealed outputs with the success** | Chosen |

A shard learns of a death in one way only: it follows the roster, and fails the node's growing files in that entry. The entry that retires a
node now also puts the outputs of its successful attempts in the roster, each with its checksum and second holder. The shard commits those
first. To the data plane that is a commit logged just before the retirement, which it already had to survive, so it did not change.

Two losses within the milliseconds between the sealing and the commit, of the second holder and then the home, can still fail one output of a
success. The scout then reports that, and the match is run again.

The price is that an attempt's files cannot rest, take turns to commit, be shared with another task, or wait under `after`. The last two are refused.

## Which version a success counts for

The first design counted it for the version that was claimed. But an attempt may wait in `open` through its input's retry, and read the next
version. That one would be a new match, already freed by `until-read`, and its attempts would leave a failed file over a good output. So a success counts for the
generation that the attempt opened, and an attempt that opened two fails.

## Slots

An imager starts with its directory, so that it can stream and gather, and would fill every slot with scans that have not fired. Starting it only
at the firing was simpler, and gives that overlap up. Letting it go on at the firing without a slot would start a whole night's imagers at once under `"exit"`.
So its listing returns only when it has a slot.

Every slot may stream a new scan whose writers wait for memory, which only the retry of an old scan can free. Always letting an older match
run beside full slots would break `--slots` at each loss of a node. It is allowed only when every attempt of that worker has had a call
waiting for half a second. That timer can add a process, and never changes a result.

## A step whose input's writer failed

All its matches may have succeeded while some never came to exist. If it succeeded, its directories under `"exit"` would fire short with no error. So it
fails, although its workers exit 0, since they gave nothing up.

## Checks

`root/queues/nights.rs` in the core runs 100 seeded nights of the real root group and two real shards, with stale claims, late reports, resets, snapshots, and
nodes that die between any two steps. `crates/weir-sim/plant-bugs queue` shows that it notices.
All nine planted bugs were caught. On real servers, a node was killed (three runs) or paused (one) between an attempt's logged success and its word that its
400 outputs had committed. Each time all 400 were read whole, and the match was not run again.

Two mistakes came out on the way. The worker first started its tasks as `/proc/self/exe`, so their name was `exe`, another node's mount did not know them for
`weir run`, and let them write. And a node can be told `Retired` for a success that is logged, before it knows of its own retirement. It then failed its
outputs, which a shard that was behind would have believed. That was found by reading; it now waits for its retirement first.

## Figures

Commit a4aa6eeb, four servers with a worker of 8 slots each, on 32 AMD EPYC cores that other work kept at a load of 115 to 170. So these are loose bounds, and no speed work has been done.

| | Three runs | Goal |
|---|---|---|
| Tasks a second, 1,600 matches, `true` | 459, 867, 611 | 2,000 |
| The same with `cp` of two bytes to one output | 219, 289, 238 | |
| From a create to its command's start, 300 files, median | 24, 15, 25 ms | |
| The same, p99 | 41, 28, 44 ms | 20 ms |

## A reader that has had no byte

A reader that had opened a streamed output got `EIO` when that attempt failed, even if the file was still empty. That is the usual state of `calibrate > out` for most of its life.

| Option | Why not |
|---|---|
| Move the handle to the retry's generation | Its node id, cached pages, ring and count of what was read all belong to one generation, and a mistake would splice two attempts |
| Do not stream an attempt's outputs | It gives up the overlap of steps |
| Ask the root group at each `open` whether the writer is an attempt | A call for every stream, also in pipelines with no workers |
| **`open` waits for the first byte, if the roster lists the writer's step as worked** | Chosen. It only adds a wait |

One case [is left](bugs/first-read-of-a-stream-misses-its-retry.md).

## Whole nights

Eight seeded nights of 14 scans ran on seven servers, with ingest, two steps of workers and `at_least`. One attempt in eight failed, and each night had two faults: a node killed, paused for some
seconds or for good, or its workers killed. The seeds chose the rules, the sizes and whether the library was on. Every image had the right bytes of successful attempts, and was marked if and only if it was short.
Four more, with ingest faster than calibration and more data than the cluster holds, ended as well.
Reading the queue found three bugs that they did not: [a forgotten match](bugs/match-taken-by-a-blocked-attempt-is-forgotten.md), [a restored one](bugs/restored-match-hides-a-failed-output.md) and [workers that never ended](bugs/workers-outlast-a-counted-step-that-gave-up.md).
