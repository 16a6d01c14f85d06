# Fresh memory

**The problem.** An ingest node is to take 3 GB/s on two cores from its first second. The server backs pages only 64 MiB ahead of its writers, so a first scan pays for every page, on its home and on its second.
On a virtual machine the host must back each too. That also halved a remote reader's speed whenever its cache went into new pages.

| Option | Against it |
|---|---|
| A longer lead, or more threads for it (reasoned) | The same work is done during the scan, so it takes as many cores |
| Always take all memory at the start (reasoned) | Hundreds of idle servers could not share a machine, and a trial on a laptop would take half its memory |
| **Take it at the start if asked to, with `--prefault`** | It must be asked for, and takes some seconds. Nothing waits for it |

Eight writers at 3 GB/s in all, for 3.6 GB, on three new servers of 6 GiB that had been up for 8 s. Three runs in turn, on 8 cores of a busy VM of EPYC family 26, built without link-time optimisation:

| | GB/s | The home's server, CPU-s/GB | All servers and programs | Longest write, ms |
|---|---|---|---|---|
| Without | 1.56, 2.28, 2.27 | 2.35, 1.44, 1.40 | 4.6, 2.8, 2.8 | 82, 71, 126 |
| `--prefault` | 2.99, 2.99, 3.00 | 0.63, 0.71, 0.62 | 1.3, 1.4, 1.2 | 16, 16, 24 |

At 3 GB/s that is 1.9 to 2.1 cores for the server, and 0.4 to 0.6 more in the programs.
