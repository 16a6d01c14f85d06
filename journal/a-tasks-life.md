# One order for a task's life, and cheaper attempts

A task's end was one function of 203 lines and 45 awaits. Its order decided what a crash could destroy, and the simulator did not run it.

## The state machine

`weir_tasks::Life` names 18 duties, from outlasting a task's earlier runs to freeing its inputs. It is told how each went, and says which comes next. It alone decides whether a success is provisional, and whether it frees anything.
The server carries the duties out in mount `commands/run.rs` and `commands/ending.rs`.

| Check | What it covers |
|---|---|
| A unit test walks every way through it, with any duty failing | Nothing is freed before a logged success that stands, and a failure is logged only after the task is shut and undone |
| `weir-sim lives`, 200 seeds in the tests | The real root group, shards, fences and marks, with crashes, pauses, lost messages, repeats and moves. An input is freed only while both outputs of one run are committed, and is freed in the end |

The simulator shares the order with the server, but not the mount's work in each duty, for which it has a stand-in. It has found no new bug. `crates/weir-sim/plant-bugs lives` puts five fixed ones back.
For this table all were compiled into one build, each behind a switch.

| Bug | What is taken out | Seeds that find it |
|---|---|---|
| [A success outlived its output](bugs/succeeded-task-loses-its-file.md) | Provisional successes | 200 of 200 |
| [A finished match ran again](bugs/finished-match-runs-again-on-freed-input.md) | The look for freed inputs | 200 of 200 |
| [Sealed outputs failed after a freeing](bugs/down-frees-inputs-of-sealed-outputs.md) | The wait for their commits | 96 of 200, of which 92 only as a hang |
| [A failed repeat still freed](bugs/failed-repeat-still-frees-its-input.md) | Taking back the earlier reads | 77 of 200 |
| The same | The repeat's wait for those reads to arrive | 4 of 200 |
| [An older attempt overwrote its repeat](bugs/older-attempt-overwrites-its-repeat.md) | The wait for the fence | 26 of 200 |

The simulator had to grow for two of them. The fourth needs a second reader. The third was missed at first, since no single fault fails a sealed output, so one attempt in eight now fails its own.
Bugs in the mount's own duties, which are most of the freeing bugs, cannot be put back here.

| Option | Why not |
|---|---|
| Move the mount's growing files into `weir-fs`, so that the simulator runs every duty | That is thousands of lines beside a rewrite of the same files. It remains the way to simulate the rest |
| An async function over a trait | A plain value can be copied, so a test can walk every way through it |

## An attempt's requests

A review of 0.11.0 counted 31 catalog requests for a chunk under `weir work`, with four shards, `keep` and `save_to`. That included the create, the commit and the first report of the raw chunk.

| Change | Saves for each first attempt |
|---|---|
| It asks no shard what it has left, unless a run with its id may have failed, in any night | One query for each shard |
| The answer to its start says whether its step remembers any side inputs | Two queries to the root group, if none |
| Its look at its match syncs a path's directories together and once, and counts as its command's first look | Three syncs of the command's, and the waits in series |
| Its offer to keep the match's second copy uses those views | Three syncs |
| A sealed output carries up to 16 inputs | One shard entry, between its last close and its commit |
| `Resume` says whether the slot is held | One query, between a firing and the imager's listing |

`work costs` runs 20 attempts in turn, with `cp`, on a debug build. Before the fourth change it counted 16 requests for each: `StartTask`, eight syncs, `Create`, `Locate`, `EndTask`, `Commit`, `Committed`, `Orders` and `Report`.
That change removes three of the syncs, which makes 13, or 16 by the review's way of counting. The test allows six syncs. Nothing was timed.

The cost is that an attempt's first look at those directories comes just before its command, and not when the command gets there. It still sees all that happened before it started.

[What an attempt costs](what-an-attempt-costs.md) goes on from here.
