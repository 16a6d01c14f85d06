# One missing chunk stopped all later scans

**Found by** independent testing of [admission by scan](../admission-by-scan.md). It was in no release.

**How it showed.** A scan's raw files came to 70% of the cluster, and were freed as they were read. What was made of them took 16%. The first scan had 11 of its 12 chunks, and no deadline.
The second scan's writers stalled in a cluster that was a quarter full, with status healthy, and had not moved after 24 s. Release 0.11.0 imaged the three later scans in that time.

**Cause.** Room was kept for a whole scan, freed files included, until no scan had changed for 10 minutes. By reading, the later scans' first bytes after that would have started those minutes again.

**Fix.** The room is given up while the oldest scan has not changed for 30 s.

**Test.** None.

**Left open in 0.12.0.** Such a night still stalls for those 30 s, and so do its sources. An oldest scan whose last chunk comes later than that has only the steps' shares, as in 0.11.0.
