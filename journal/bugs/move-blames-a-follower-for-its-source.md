# A move blames a follower for its slow source

**Found by** the night's benchmark, on one machine and [at full size](../full-size-workers.md).

**How it shows.** A follower trails because its source's link is full. It is moved, its node is taken for slow, and the source sends the chunk again from its first byte. At full size that was 1.4 GB, and the scan was 11.1 s late. No answer is wrong.

**Cause.** A follower's delay does not say whose link is full.

**Narrowed.** On one machine, one night in four went on to move the same band in every scan. A follower now stays if its namesake was moved off another node within ten minutes (acc48c1e). That has a unit test, and those nights were not run again.

**Open.** One needless move for each name remains. A move should count only the delay of bytes that have arrived.
