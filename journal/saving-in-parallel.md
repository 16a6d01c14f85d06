# Saving in parallel

**The problem.** [The one saver](one-saver.md) fetched and wrote every byte, in rounds of 256 MiB. So `save_to` had one node's speed, however many there were, and copied two chunks of 150 MB at a time.

**The design.** The races of the first design came from holders that *installed* copies. Now a holder only writes a draft, in the saver's work folder, and reports its digest once it is synced.
The saver's order, fence and renames are as they were.

- The work folder's name is random, so a holder that finds it sees the same disk.
- A round takes files in the old order, each for its less loaded holder, until one node would pass 256 MiB.
- A holder reports its progress five times a second. One that is silent for 2 s, makes none for 15 s, or fails, is passed over for a minute. The saver copies that file itself in the next round, under another name,
  and only its own failure is reported as the folder's.
- Files under 4 MiB stay with the saver, since each call costs a handshake. That limit was not tuned.

Ten files of 150 MB, written on five nodes and saved to tmpfs, with every word checked afterwards. Three runs in turn, on 8 cores of a busy VM, built without link-time optimisation:

| | GB/s | Bytes sent for each saved | CPU-s on the busiest node |
|---|---|---|---|
| One saver | 0.59, 0.51, 0.71 | 0.4, 0.8, 0.6 | 5.1, 6.0, 5.5 |
| Holders | 1.95, 1.43, 1.62 | 0 | 0.8, 1.1, 1.0 |

**What it costs.** A holder that is paused holds a round up for 2 s, where a fetch turned to the other holder in 0.2 s. A call that hangs on the folder can now do so on any node, though on 32 threads at most.
A round still waits for its largest file. NFS and Lustre have not been tried.
