# Where the time goes at full size: 0.12.0

## The question

[On 500 machines](full-size-0.11.0.md), 0.11.0 imaged a scan 5 to 47 s after its last close, where plain TCP needed 0.5 s. On 30 namespaces of one machine, [that tail has gone](a-night-as-the-benchmark.md#the-first-comparison).

Has it gone at full size too, for named ranks, for workers, and for ranks that name nothing? What is the tail now, does a scan a second keep up, and what does a silent node cost?

One machine cannot say. It cannot hold a scan of 243 GB, its hosts are all equally fast, and 30 hosts do not load the catalog as 500 do. Ten machines showed none of 0.11.0's tail. So the smallest cluster that answers this is the full one: 200 machines with one core, and 300 with two.
