# Later scans took the room that the oldest needed

Reproducers: `slow-imager-fills-cluster-for-ever`, `late-calibrator-fills-cluster-for-ever`.

**How it showed.** With no fault, a night whose imager lagged stopped for good, and `weir status` said healthy. So did one with a calibrator that started late.

**Cause.** Room was shared by step alone. Quick calibrators filled their share with later scans, so the oldest scan's last chunk had none, and nothing fired or was freed.

**Fix.** The oldest unfired directory has ranks of its own: see [the design](../oldest-directory.md).
At first only its members and their inputs had them. The night still stopped if a calibrator wrote a log, or renamed its chunk into place, or if the directories had been made in another order.

**Test.** `a_late_calibrator_gets_room_for_the_oldest_scan`, and the six after it.

**Cost.** With a ruled directory the shares lie closer: 10% of a node for each step of the telescope's night, where it was 20%. A push has a new message, `Rank`.
