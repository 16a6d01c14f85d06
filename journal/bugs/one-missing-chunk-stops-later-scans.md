# One missing chunk stopped all later scans

**Found by** independent testing of [admission by scan](../admission-by-scan.md). It was in no release.

**How it showed.** A scan's raw files came to 70% of the cluster, and were freed as they were read. What was made of them took 16%. The first scan had 11 of its 12 chunks, and no deadline.
The second scan's writers stalled in a cluster that was a quarter full, with status healthy, and had not moved after 24 s. Release 0.11.0 imaged the three later scans in that time.

**Cause.** Room was kept for a whole scan, freed files included, until no scan had changed for 10 minutes. By reading, the later scans' first bytes after that would have started those minutes again.

**Fix.** At first the room was only given up after 30 s, for which the sources still stalled. Now [the next scan](../admission-by-scan.md#the-next-scan) has to leave only what the oldest still lacks.

**Cost.** A scan that was abandoned near its start lacks nearly everything, and cannot be told from one that is late. It still holds the next back for 30 s.

**Tests.** `memory full::a_scan_that_lacks_one_chunk_holds_no_later_one_back`, and the model's `a_chunk_that_never_comes…`.
