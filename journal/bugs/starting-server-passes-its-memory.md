# A server that starts on a long log passes its memory limit

**Found by** independent testing: the outside check's rule `memory`, with seed 707024 on 252fd58d.

**How it shows.** Servers with `--memory 64MiB` had peaked at 161 to 194 MiB, of 160, within seconds of their start, after `weir up` or a crash of all nodes. The peaks rose with the run: the highest was 161 MiB after 4 minutes, 177 after 12 and 194 after 22.
Three of the catalog's logs were 16 to 25 MB long at about minute 19. Nothing was lost, and no answer was wrong.

**Cause.** It was not traced. The likely one is that the log's records, the groups that are rebuilt from them and the snapshots for peers are in memory at once. The run had filled the 8 MiB for records of failed tasks.

**Open.** Leave some memory free beyond the limit. There is no test but the outside check.
