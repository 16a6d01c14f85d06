# A dead or hung disk went on counting

**How it showed.** A leader with one stopped tasks everywhere (also `hung-leader-disk-stops-cluster`). A follower with one left `under_replicated` at 0 (`dead-disk-voter-counts-as-healthy`), and queued its log past its memory (`hung-disk-outgrows-memory`).

**Cause.** Heartbeats do not wait for the disk, and were taken for health.

**Fix.** The core times its writes. After half a timeout with none finished it takes no entries, gives no vote, and says so in its heartbeats, so its group is not settled. It also takes no entries while 8 MiB wait. A leader steps down only once the others have committed past its disk: where all share one slow disk, an election would not help.

**Tests.** `disks hung::as_root::`, the simulator's `a_hung_disk_stops_nothing_takes_on_nothing_and_does_not_count`, and hung disks in its nights.

**Cost.** Protocol: a flag on Raft's messages. An idle cluster notices at its next write.
