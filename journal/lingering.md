# Does lingering pay on a real night?

One of the mount's threads stays awake between small requests, and the others stand aside. That was tuned on [small files](small-files.md).
Here is `3701a8e` beside the same with `Linger::begin` always false, on a virtual machine of 32 cores, three runs each in turn:
`weir bench night --only scans --scan-rounds 1 --scan-seconds 2`, then `weir bench small-files`.

| | With | Without |
|---|---|---|
| Close to end-of-file, p99, ms | 3,255, 1,037, 274 | 142, 203, 201 |
| Longest create, s | 5.2, 4.0, 1.6 | 1.8, 0.75, 1.3 |
| Last close to image, listed order, s | 7.5, 4.4, 1.6 | 1.0, 1.1, 1.2 |
| CPU-seconds a GB | 414, 316, 226 | 224, 174, 216 |
| Small files a second | 3,973, 3,767, 3,005 | 423, 4,107, 4,472 |
| The same without the library | 4,000, 3,863, 2,930 | 1,340, 1,309, 4,709 |
| Seconds that the machine's cores waited for the host | 321, 121, 63 | 86, 16, 30 |

**It does not pay on the night**, which was better without it in every pair. But the host was busy, and busier in each run with it, and we cannot tell
whether lingering was a cause of that or its victim. Small files were steady with it, and three to nine times slower in half of the runs without.

It is still in the product. The next step is to repeat this on a quiet host, and if it holds, to stop lingering while many programs are calling.

The second was [done later](what-a-chunk-costs.md), for its count of system calls: a request from any but the 16 latest callers now counts against lingering. It was not timed on a quiet host.
