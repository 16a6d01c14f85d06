# Some renames can lose both names after an accepted loss

After `weir up --accept-loss`, a file that a release before 0.10.0 moved between shards in the lost time can have neither name. So can a freed name that had been condensed.

**Found by** an audit of the limits that the manual and the journal admitted.

**Cause.** Those moves left no [receipt](renamed-file-vanishes-after-an-accepted-loss.md).

**Open.** No fix can reach what earlier releases logged. A receipt for condensed names was not tried.

**No test.** It was reasoned, and not seen. One case needs a log from before 0.10.0, and the other a nearly full catalog in a shard that then goes back.
