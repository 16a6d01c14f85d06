# Readers' decisions under the simulator

## The problem

After [the first extraction](reference-model.md), `weir-fs` had the changes of several steps, but none of what an `open`, a `stat` or a listing decides. That is where a reader is misled, and only real clusters tested it.
A task's state was spread too: `Identity` held what the root group had decided, and seven things that change as the task runs.

## The options

| Option | Outcome |
|---|---|
| Move the mount's `Call` whole | It reaches processes, FUSE inodes and rings, so nearly all of the mount would have followed |
| Pure tables, with all facts gathered first | Some facts cost a read of `/proc`, and are asked for only in rare branches. And most of the logic is in what is awaited, not in a table |
| A `Caller` trait beside `Host` (chosen) | The functions moved with their bodies nearly as they were |

The trait's futures have no `Send` bound. The server's turn out to be `Send` where they are used, and the simulator's tasks need no wrapper. Three `select!`s became `biased`.

`Identity` is now only the root group's answer, and never changes. `TaskState` owns the rest.

The loops that put the decisions together stay in the mount, since they are interleaved with the kernel's second walks. The simulator has short stand-ins for them, so a wrong order in the mount's own loop would not show there.
Reads stayed too: what they wait for was in `weir-data-logic` already, and the rest concerns the page cache. The night was not timed for this move alone.

## What the runs found

They found no bug in weir. Of the first 2,000, 27 failed because one reader had opened a file that another was later told was left out. The checker was wrong: a directory that fires short leaves out
a member that is growing, even if a repeat is only writing it again. It now demands agreement from the first listing or denial on. After that, 4,000 fresh runs passed, and so did 3,000 with the last change below.

## Planted bugs

Twelve were chosen after the checker was written, by its author. Ten were caught in the first 100 runs. One of the others changed only the order of a listing, and was planted again as the bug that it was meant to be.
The other needed a writer that exits 0 without its file, which was added. Then each had 200 runs.

| Bug | Runs that failed |
|---|---|
| Every task polls | 200 |
| A directory with no rule is listed at once | 189 |
| Every reader follows a stream | 169 |
| A listing ends well over a failed member | 106 |
| A short firing marks no reader | 105 |
| An `after` rule awaits nothing | 88 |
| A listing has what was left out | 36 |
| A stream skips a member that is being rewritten | 12 |
| A name is denied before the short firing | 10 |
| A reader takes a restored version | 4 |
| `stat` awaits no retry | 2 |
| A lookup finds what was left out | 0, and 0 of 500: missed |

The last was caught once before the change. `open` and `stat` check the same thing again, and the runs have no call that only looks a name up. It is not in `plant-bugs`.
