# A server that started on a long log passed its memory limit

**Found by** independent testing: the outside check's rule `memory`, with seed 707024 on 252fd58d.

**How it showed.** Servers with `--memory 64MiB` had peaked at 161 to 194 MiB, of 160, within seconds of their start. Three of the catalog's logs were 16 to 25 MB long. Nothing was lost, and no answer was wrong.

**Cause.** The log was in memory several times over: as it was read, as a copy for the core, and as two more for the new file. All its entries were then copied and applied in one batch, and each one's changes were kept until the end.
Nothing measured the process until its arena was first used, so the whole program stayed resident too.

**Fix.** The core takes the records and drops them group by group. The new file is copied from the old one a frame at a time. Entries are applied 256 KiB at a time, and a replica that does not lead drops their changes. The process is measured whenever the catalog has grown by a MiB.

**Test.** None, since the log takes most of a minute to make. With 2,640 links of 4,000 bytes and then 60,000 changes of mode, three servers started on logs of 18 MB. They peaked at 227 to 235 MiB before, and at 115 to 132 after, in builds for debugging. The parts were not measured apart.
