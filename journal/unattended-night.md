# A night on 50 servers with no operator

**The question.** Workers, short firings and the overflow each had fault tests. Do they finish a night together?

**The method.** `promises/unattended.py` runs 50 servers on one host, each in a network namespace, with 48 MiB of memory and 16 MiB of spill. Twenty ingest a scan of 80 chunks every 4 s, and a directory fires at 70% after 45 s.
Nodes are killed, paused or unplugged for 2 to 25 s, and up to eight never return. The imagers start a third of the way through, because a night that keeps up never fills its nodes.

| Build | Night | Faults | Images | Chunks imaged | Most in the overflow |
|---|---|---|---|---|---|
| 724cd8e6, seed 1 | 8 minutes | 16, six for good | 120 of 120 | 8,644 | 0.2 GiB |
| 35e6aa16, seed 2 | 51 minutes of a planned 60 | 51, eight for good | **748 of 753** | 52,052 | 4.9 GiB |

No image had a wrong byte or a wrong mark, or lacked a chunk whose ingest had succeeded, and no match was seen to succeed twice. The second night was stopped early, so its saved images were checked afterwards, against its log.
That leaves out one of the script's checks: chunks that committed although their ingest task failed.

**The miss.** The host also ran builds and tests, at a load of up to 950. Half an hour in, a build at a higher priority ran beside the night. The servers logged that they were kept from running, the root group gave no answers for over 10 s, and writers' calls took up to 57 s.
Ingest failed on many nodes, so five scans in a row had 0 to 44 chunks confirmed, where 56 were needed. They never fired, as their rule says, and status named the oldest. The night went on by itself.

So the goal of every image for an hour is **not shown**, and needs a run on a quiet host. Neither build has the later changes to leaders, batching and opening ahead.

**What it suggests.** A scan that stays below `at_least` keeps its chunks and a waiting imager until its writer step ends, and gives no image. No rule yet says "take whatever has come".
