# An estimate refused a scan that fitted

**Found by** independent testing of [admission by scan](../admission-by-scan.md). It was in no release.

**How it showed.** A source step wrote a directory of 4 files of 6 MiB and 36 of 300 KiB, while other files filled its node for 25 s. The fourth got `ENOSPC`, and the scan was lost. Release 0.11.0 waited, and ended with all 40.

**Cause.** A directory was taken to need its count times the mean of its whole members, and a write was refused after 10 s if that could not fit. So a guess changed an answer.

**Fix.** That refusal is gone, with its test.

**Test.** None.

**Cost.** A directory that really cannot fit, on a node that keeps other files too, gets its error after 10 minutes, as in 0.11.0.
