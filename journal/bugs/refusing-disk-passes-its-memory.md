# A server whose disk refused writes passed its memory limit

**How it showed.** In the outside check with seed 496652 on 5c2ae534, a shard's leader rose from 142 to 166 MiB, of 160, in 3 s in which no write to a file succeeded.

**Likely cause.** Each second its log was read whole, copied and encoded, before the first write of the new file failed. The arena could not make up for that, since spilling failed too. This was found by reading. Six short repeats stayed within the limit.

**Fix.** The log is read only once the new file's header has been written. A disk that takes the header and then fills still costs that memory.

**It came again.** With seed 1579 on ac927c0f, a server whose writes all failed for 8 s rose from 140 to 157 MiB, and to 192 MiB within a second of their working again. So the fix does not cover all of it.
The rewrite of the log at that moment, beside an arena that could not yet spill, is the likely cause. It was not traced.
That rewrite now holds one frame at a time, as a compaction does. With seed 707024 on 252fd58d, no server was seen past the limit in that fault.

**Tests.** None of its own, since the log must be tens of MiB long, and the disk fill between two writes. The outside check's rule `memory` looks for it.
