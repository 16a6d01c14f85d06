# Where watching a night stands

Everything that was asked for is built. A tester who had written none of it then crossed it with retries, parts, stores, renames, `keep`, resets, restarts and lost nodes, on real processes.
That found [one loss](bugs/relayed-output-is-lost-on-a-full-disk.md) and [seven wrong rows](bugs/table-of-scans-misjudges-a-scan.md), and that a task which weir had stopped kept no standard error. All are fixed.

## The goals

| Goal | Before | Now | Method |
|---|---|---|---|
| The table costs the main job under 2% | Lost in the noise | **At the line:** 2.0% of the servers' CPU, 1.3% of all CPU, and 1.1% of the time to the image | [Below](#what-the-table-costs) |
| It answers within a second on 500 nodes | 0.10 s for 3,000 scans, with 500 servers on one machine | On [500 machines](full-size-workers.md), `weir progress` took 0.08 to 0.17 s, and `weir status`, which asks every node, **1.5 to 2.0 s**. For 36,000 rows in the 32 shards of such a cluster, on 8 servers: 0.40 s (0.36 to 0.67), and 0.31 (0.27 to 0.49) with `--json` | `bench/many-scans`, five times. The last figures are from [three such runs of f48554ae](timing-the-release-0.12.0.md#the-table-of-scans) |
| Its memory is bounded over 36,000 scans | The catalog grew from 7,174 to 7,193 KiB between 9,000 and 36,000 | 7,174 KiB at 9,000 and 7,181 at 18,000, with 8,192 rows at both. That run then met its time limit on a crowded machine. With 32 shards, at 36,000: 31,524 to 31,529 KiB with every row kept, and at most 106 MiB of heap, in three runs | The same, on 4 servers. A unit test demands 1 MiB for a shard after 36,000 |

| Feature | What was tried | Result |
|---|---|---|
| One table for `progress`, `status`, `top`, the report and the metrics | Also with a node dead, with no quorum, after `weir apply`, `expect`, `drain`, `restart` and `down` | Right after the fixes. A row that was removed before it was done now says so |
| The report's timeline | Chromium, with 6 scans and 3,000, and a name with markup and a newline | It reads well, in 12 and 182 kB. A late reader's cause began with stages of milliseconds, and now says how late it came |
| `weir why` | Missing, failed and incomplete files, parts and stores | It now also follows a scan's incomplete members, its failed reader, and a file to its store |
| A drained node's tasks | The report after `weir drain` | They stay |
| A failed attempt's standard error | Escapes, NUL, a line of 3 MB, carriage returns, a restart, `time_limit` | It stays text. Characters that reverse or break a line are now escaped too |
| `diagnostic` | `cat`, `tail`, `cp`, `tar`, `mmap`, 22 MB, renames, a clean retry, a lost node, a restart; Snakemake's `log:` and a Nextflow-like wrapper | Right. The last two need the rule |
| A dead first name server; `weir salvage` into a pipe that pauses | Their reproducers | Right |
| A Slurm job that has lost its first 21 of 63 hosts | Stand-ins for Slurm's programs | It clears up, with two calls of `squeue` |
| `weir doctor --nodes 2000` | On one host | It checks the neighbour table, and asks for 32,000 open files. Inside a network namespace the kernel hides that table's limits, and those lines are left out |
| Unix sockets | Python's `multiprocessing`; renames, symbolic links, datagrams and a restart, beside a plain folder | The same, but for hard links and other nodes, which are refused |
| A compile cache that three nodes share | numba | Right |

## What the table costs

`weir bench night --preset rapid --seed 7 --scans 60 --limit-scans 0` ran on a quiet machine with 32 AMD EPYC cores. 7a91932b alternated, ten times each, with a copy that took no times, sent no news and kept no rows.
Only 7a91932b had `weir progress` run every second, so the figures include that.

| Median, and range | Off | On, and polled | Ratio |
|---|---|---|---|
| Servers' CPU for each file, ms | 9.67 (9.32 to 10.28) | 9.87 (9.64 to 10.21) | 1.020 |
| CPU of the whole run, s | 293.5 (278.5 to 335.9) | 297.3 (289.0 to 305.7) | 1.013 |
| Last close to last plane, median scan, ms | 134.9 (131.6 to 150.2) | 136.3 (134.9 to 141.5) | 1.011 |
| The same, worst scan, ms | 168.1 (151.3 to 188.9) | 166.8 (162.3 to 191.4) | 0.99 |

Each median is within the other's range, but the servers took more in eight of the ten pairs, by 1.8% in the median pair. So the cost is real, and about 2% of the servers' CPU. The runs' spread is too wide to say on which side of 2% it lies.
It was not measured at full size, where files are about a thousand times as large and scans come 576 times as seldom, nor after the fixes, which add one short field to a reader's news.

## What is left

- A scan that is still filling is never late, however long its last member takes.
- A scan with no growing member is `stuck` while its writer step has any failed task that no worker will repeat, even one of another scan.
- Under `weir run`, tasks that share one file for their standard error may be quoted with each other's lines.

## What earlier releases stored

Releases 0.8.0 (7173be9), 0.10.0 (189ffbe9) and 0.11.0 (5b1eb715) were built, and each stored a night with `weir down`. It had streamed, spilled, saved, freed, failed and accepted files, a failed rewrite, links, a sparse file and odd names,
a saved zarr array, a MeasurementSet, and fired and unfired scans. The last two also had 134 and 144 MiB in the overflow, a short scan, and a queue with finished, waiting and given-up matches. Its rules lacked three of the declarations that are now needed.

**All three open whole,** with 7a91932b, and with 3939397d, which no longer infers stores. On every node, each of the 385 or 399 names had its mode, state, mark and checksum, and each committed file its size and time. They did again after `weir down`, and after a node's death. The steps' counts and the saved copies were the same.
The one difference is that a file which 0.8.0 accepted now says that it is incomplete, as such files have since 0.9.0. The night then went on: waiting scans fired, failed tasks were repeated, inputs were freed, and no finished match ran again.

| From 0.11.0 | With this release |
|---|---|
| The README, and the examples `shell`, `snakemake`, `radio` and `nights` | They run as they are |
| The two Slurm examples | They run as they are, in the tests' own Slurm |
| The tutorial | It runs once its count has a `matching`, as the changelog says |
| `nights`, with its own output piped into `tee` | Its `weir retries` refuses a line, and names `--ignore-pipes`. Whether 0.11.0 did too was not found out |
