# A night on 50 servers with no operator

**The question.** Workers, short firings and the overflow each had fault tests. Do they finish a night together?

**The method.** `promises/unattended.py` runs 50 servers on one host, each in a network namespace, with 48 MiB of memory and 16 MiB of spill. Twenty ingest a scan of 80 chunks every 4 s, and a directory fires at 70% after 45 s.
Nodes are killed, paused or unplugged for 2 to 25 s, and up to eight never return. The imagers start a third of the way through, because a night that keeps up never fills its nodes.

| Build | Night | Faults | Images | Chunks imaged | Most in the overflow |
|---|---|---|---|---|---|
| 724cd8e6, seed 1 | 8 minutes | 16, six for good | 120 of 120 | 8,644 | 0.2 GiB |
| 35e6aa16, seed 2 | 51 minutes of a planned 60 | 51, eight for good | **748 of 753** | 52,052 | 4.9 GiB |
| 5c2ae534, seed 2 | 60 minutes | 60, eight for good | 900 of 900 | 62,492 | 5.0 GiB |

No image had a wrong byte or a wrong mark, or lacked a chunk whose ingest had succeeded, and no match was seen to succeed twice. The second night was stopped early, so its saved images were checked afterwards, against its log.
That leaves out one of the script's checks: chunks that committed although their ingest task failed.

**The miss.** The host also ran builds and tests, at a load of up to 950. Half an hour in, a build at a higher priority ran beside the night. The servers logged that they were kept from running, the root group gave no answers for over 10 s, and writers' calls took up to 57 s.
Ingest failed on many nodes, so five scans in a row had 0 to 44 chunks confirmed, where 56 were needed. They never fired, as their rule says, and status named the oldest. The night went on by itself.

**The hour.** The third night had the same script and seed, and four cores of its own, though it shared the disk with builds. Its build also has later changes to leaders, batching and opening ahead.
It passed every check at its first run. 844 images were short, and marked so, since three ingest nodes never came back. The longest call of a writer that succeeded took 2.5 s. It does not show that a starved host would now do better.

**What it suggests.** A scan that stays below `at_least` keeps its chunks and a waiting imager until its writer step ends, and gives no image. No rule yet says "take whatever has come".

## Taking over

The night does not time its retries, so `promises/takeover.py` does. Eight servers each have a worker of eight slots, and 24 attempts are running when a node with eight of them is struck.
The time runs from the log line that retires the node until the last of its attempts has started elsewhere and read its 250 kB. Every output is compared with its input.
These are three runs each of 5c2ae534, built at `opt-level = 2` without LTO, on two cores.

| Fault | Until it counts as lost | From then, for the root's leader | For another node |
|---|---|---|---|
| Kill | 0.03 to 0.05 s | 0.16 to 0.36 s | 0.18 to 0.22 s |
| Pause | 8.1 to 9.2 s | 0.37 to 0.50 s | 0.14 to 0.15 s |
| Cut | 8.3 to 9.2 s | 0.16 to 0.48 s | 0.15 to 0.21 s |
