# Where the time goes at full size: workers and parts

## The question

[With parts](full-size-parts.md), two scans at the observatory's pace were level with plain TCP, but under load a busy band on a slow machine held a scan for up to 12 s. Calibration was dealt in advance there. Under `weir work` it can be [kept off slow machines](dealing-by-size-and-pace.md), or moved, and that has never run together with parts.

1. What do five scans at the observatory's pace take with workers and parts, beside plain TCP?
2. Has the tail gone at 3.6 times that pace, and what does a node cost that falls silent 2 s before a close?
3. Does a scan a second keep up for five minutes, and with 1% of the workers at a quarter of their speed?
4. What do the listing, a `mkdir` with a create, `weir status` and `weir progress` take on 500 nodes?

One machine cannot say. It cannot hold a scan of 243 GB, and none of its hosts loses time to a neighbour. The tail comes from the worst few of 300 machines and 50 busy chunks, and the queue's load from 1,600 attempts at once. So the smallest cluster is the full one. Ten machines try the scripts first.
