# Where the time goes at full size: parts

## The question

[On 500 machines](full-size-0.12.0.md), ranks imaged a scan 1.4 s after its last close at the observatory's pace, and 2.5 to 12 s after it at 3.6 times that pace. Plain TCP was not run at the observatory's pace.

Do [parts](parts.md) image a scan as soon as plain TCP does? What does plain TCP take with scans of 144 s? Where is the tail now, with parts, and with ranks whose caches are [fed from the second copy](feeding-a-cache-from-the-second.md)?

One machine cannot say. It cannot hold a scan of 243 GB, and none of its hosts loses time to a neighbour. The tail comes from the worst few of 300 machines and 50 busy chunks, so the smallest cluster is the full one.
