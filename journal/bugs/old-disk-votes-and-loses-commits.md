# A disk from a backup voted, and commits were undone

**How it showed.** Tasks read old files with status 0, beside a node that had everything. Also `old-majority-outvotes-live-node` and `old-disk-undoes-commits`.

**Cause.** A seat from a disk woke after 1.5 s, and was then a voter like any other.

**Fix.** It asks the others for their last entries and bookmarks first, and votes for no log behind them. See [old disks](../old-disks.md).

**Tests.** `disks old::`, and the simulator's `scenarios disks::`.

**Cost.** A start without one voter waits a timeout, 10 s at most. Protocol: `Position` replaces `Restarted` and `Awake`.
