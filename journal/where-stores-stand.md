# Where stores stand

A MeasurementSet is now [one file](a-store-is-one-file.md). **Every goal for its speed is missed.** Real programs take 2 to 6 times as long as on a folder, and the requests that they make of the kernel put each goal out of reach by themselves.

## What was asked

| Item | Now |
|---|---|
| A listed reader may add folders where it may add files | Done. aoflagger adds its subtables, in `examples/sets` and `stores versions` |
| `store = true`: one state, one shard, one commit | Done, and in the simulator. It is counted, matched, split into parts, freed and saved as one |
| Delete the inference, and tell a pipeline which lines to add | Done: [folders must be declared](declaring-folders.md). [The known issues](../docs/known-issues.md) have the bugs that are left |
| Names, opens and read locks of a committed store need no request | Done for the catalog: opening a set makes 3 syncs and no log entry. The kernel still asks the mount for each |
| Its small files come in one transfer | They are asked for together, one message each, up to 128 names. Numbered chunks are read ahead beyond that |
| An edit costs what it changes | **Not built,** and not measured again. A changed file is copied and sent whole. Unchanged files are shared between versions |
| The night as an example, with a node lost | `examples/sets` kills a maker and a flagger, and no node. It has a set for each scan, and no DP3. `stores faults` loses a writer's, a holder's and a flagger's node |
| A rule in the promise check | `sets` |

## Times

`scripts/stores/time` and `scripts/stores/night` ran on an idle virtual machine with 32 cores and one disk, on a release build. Four servers (three for the night) shared it, and each job ran on another than the last. The set has 70 MB. A chunk has 6 kB. The folder was in the page cache.
One build had a switch for each column, and they ran in turn, three times each. These are seconds: the median, and the range. The folder's is the median of all its runs.

| | Folder | Before these changes | Now | Times the folder | At 0.11.0 | Goal |
|---|---|---|---|---|---|---|
| aoflagger | 1.31 | 3.31 (3.01–3.57) | 3.18 (3.13–3.53) | 2.4 | 2.5 | 1.2 |
| DP3, averaging into a new set | 0.48 | 2.86 (2.81–3.15) | 2.70 (2.61–3.03) | 5.6 | 2.5 | 1.2 |
| WSClean | 3.37 | 7.23 (6.98–7.33) | 6.77 (6.69–7.55) | 2.0 | 4.5 | 1.2 |
| Opening a finished set and its subtables | 0.0054 | 0.111 (0.088–0.115) | 0.120 (0.095–0.123) | 22 | 35, at 0.8.0 | 2 |
| Making a set | 0.50 | 1.82 (1.77–1.98) | 1.77 (1.73–1.91) | 1.3 s more | 1.3 s more | |
| Writing a zarr of 10 chunks | 0.22 | | 0.29 (0.29–0.33) | 1.3 | | |
| Reading it | 0.22 | | 0.25 (0.23–0.26) | 1.1 | | |
| Writing one of 10,000 | 2.2 | 50 (47–58) | 49 (47–52) | 22 | | |
| Reading it | 0.73 | 8.61 (8.41–9.40) | 7.38 (7.08–7.90) | 10 | | |
| The night, from the last close to the image | 5.7 step after step; 3.6 for the last scan's own work | | 12.8 (11.8–13.0) | 2.2; 3.5 | 14 s against 6 | Under 1; 1.2 |

The figures of 0.11.0 came from other sets and settings on a crowded host, so a difference from them shows nothing. In particular, this DP3 job computes little. Python's start is in each time but the opening's.

f48554ae, one of the release's last builds, was then timed three times on such a machine. The programs' ranges overlap those above, and the night's median is 1.2 s worse.

| | Folder | weir | Times the folder |
|---|---|---|---|
| aoflagger | 1.33 (1.04–1.38) | 2.97 (2.80–3.56) | 2.2 |
| DP3 | 0.45 (0.43–0.50) | 2.58 (2.51–2.72) | 5.7 |
| WSClean | 3.37 (3.35–3.56) | 6.69 (6.43–7.31) | 2.0 |
| Opening a set | 0.0051 (0.0050–0.0056) | 0.110 (0.104–0.123) | 22 |
| Making a set | 0.44 (0.42–0.47) | 1.71 (1.62–1.76) | 1.3 s more |
| Writing a zarr of 2,000 chunks | 0.64 (0.54–0.67) | 11.4 (9.7–12.7) | 18 |
| Reading it | 0.38 (0.36–0.42) | 1.74 (1.58–2.35) | 4.6 |
| The night | 5.04 (4.99–5.75) step after step; 3.31 (3.31–3.69) for the last scan's own work | 14.0 (12.0–15.4) | 2.8; 4.2 |

## Each change by itself

| Change | Requests | Time |
|---|---|---|
| A store's one writer gets its record locks from its own node | Making a set: 80 to 107 `Lock` entries, as many `Unlock`, and 598 to 733 syncs became 0, 0 and 125. DP3: 62, 62 and 1,196 became 0, 0 and 176. aoflagger: 65, 65 and 1,233 became 15, 15 and 386 | 3 to 6% in the medians, **inside the ranges** |
| Numbered chunks are read ahead | The same fetches, sooner | 14% of a zarr's reading, outside the ranges |

**The wrong guess** was that locks were the programs' largest cost, because they were most of the catalog's requests. The syncs of one lock run side by side, so they cost little on one idle host.

A lock is granted alone only where no other task could meet it: a read lock in a store that the task is changing, or any record lock on a file that its version has added. `flock`, a store that several tasks fill, and a task with ranks still use the log. A rank's admission first logs the locks that its head holds. Nothing is answered that the log could contradict.

Reading ahead goes by the names: `3.0.17` is followed by `3.0.18`, or else by `3.1.0`. It goes one chunk further for each that was guessed right, up to 64 and 32 MiB. Gathering more of the store for each open was rejected unbuilt: a hundred tasks that each read a slab would each bring much of the array.

## What stands in the way

On that machine, one part of a path costs 41 µs (37–50) through the mount, and 0.2 µs on the disk. A rename costs 1.9 ms (1.6–2.2), and 0.009 on the disk. These are the jobs `lookups` and `renames`.
The kernel's requests were counted with `perf record -e fuse:fuse_request_send`. The floor takes each at a lookup's price, which is too much for the few that nobody waits for.

| | Requests | Lookups among them | At 41 µs, s | With the folder's time, times the folder | With folders' names cached, s |
|---|---|---|---|---|---|
| aoflagger | 21,300 | 13,100 | 0.87 | 1.7 | 2.93 (2.84–3.10) |
| DP3 | 14,000 | 9,600 | 0.57 | 2.2 | 2.38 (1.95–2.50) |
| WSClean | 36,100 | 22,300 | 1.48 | 1.4 | 6.00 (5.85–6.38) |
| Opening a set | 1,640 | 1,210 | 0.067 | 13 | 0.071 (0.065–0.078) |
| Making a set | 14,500 | 8,600 | 0.59 | 2.2 | 1.56 (1.49–1.66) |
| The night's last three tasks | 142,000 | 90,000 | 5.8 | 1.7 of step after step | 9.6 (8.6–10.2) |

casacore opens and measures the same small files again and again: the night's WSClean opens 8,800. Each call asks the mount about every part of its path, since answers depend on the caller.

The last column is an experiment in which the kernel kept every folder's name for a second. It is unsafe, since a new task could walk through a folder that has been replaced, and [a checked form of it](paths.md) was taken out before. It gains 8 to 41%, and meets no goal.
**What would remove the obstacle** is a library that answers `open`, `stat` and `read` in a committed store without the kernel, from a table of its names in shared memory. A version never changes, so that would be sound. It was not built.

These requests explain a quarter to a half of each program's extra time. Making a set, flagging one and DP3 also wait for 100 to 210 log entries, for up to 97 `fsync` calls that each need a second node, and at their end for their files' copies and commits. Those were counted, and not timed apart.

### Writing chunks

zarr creates each chunk under another name, and renames it. That is two log entries that it waits for, at 1.9 ms, and 28 requests, at 41 µs: 4.9 ms, which is what was measured. A third entry commits the chunk later.
The disk is not the cause. With the logs in memory a rename took 1.2 ms (1.1–1.2), and 2,000 chunks took 8.1 s (7.5–9.6) against 8.1 (7.7–9.0). On a loaded host, the catalogs' and logs' threads had 57% of the servers' samples, and no function of weir's had 1%.

| Option | Verdict |
|---|---|
| Answer a sole writer's creates and renames from its node, and log them in batches | Not built. By the figures above it would leave 1.1 ms a chunk, five times the folder's. By reasoning no reader could tell, if the batch were logged before the task's `fsync`, end, ranks and changes outside the store. But it needs inodes before the log gives them, an ordered queue, and a view that can be taken back. [The last such design](no-early-answers.md) had three bugs in just those places |
| Log the create beside the writing, and wait at the rename | Not built. [A lease](creates.md) that did so gained 2 to 12% |

Until then, give a zarr chunks of several megabytes, or shards.

## Bugs

| Bug | Now |
|---|---|
| [A lost store was owed unseen](bugs/lost-store-is-owed-unseen.md) | Fixed, with two more of its kind. The outside check has not been run again for it here |
| [A salvage gave neither version](bugs/half-a-store-passes-for-whole.md) | Fixed |
| [A power cut took both versions](bugs/power-cut-takes-both-versions-of-a-store.md) | Fixed. A freed input's output still goes to disk only within `--spill`, as for files |
