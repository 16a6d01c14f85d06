# Damage that nobody read was never found

**How it showed.** One bad byte and, a minute later, the loss of the other holder lost the file, though `under_replicated` was 0.

**Cause.** Nothing read copies back.

**Fix.** Data-io `scrub.rs` reads each copy on disk in turn, and mends it. Damage is still unknown until its turn comes: a pass over 1 TB takes 17 hours.

**Tests.** `copies damage::damage_that_nobody_reads_is_found_and_mended`.

**Cost.** Up to 16 MB/s of reads, and a tenth of the disk's time.
