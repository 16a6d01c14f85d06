# A starved leader kept its place, and every node waited

**How it showed.** In the soak, a shard's leader ran a tenth of the time for 13 s. Calls on all nodes waited for 13 to 17 s, where 5 are promised.

**Cause.** A leader that limps hands over at a tick of its core, which was held up for seconds at a time. Its standby went on with the heartbeats, so nobody else was elected.

**Fix.** A standby's heartbeat says whether its node limps, and voters that do not limp then ignore it.

**Test.** `a_leader_that_limps_and_is_too_busy_to_hand_over_is_replaced`.

**Cost.** Such a leader is replaced by an election, which takes longer than a hand-over.
