# A storm of faults left the root waiting for the operator

**How it showed.** In 2 of 20,000 fresh nights of the simulator, seeds 99008041 and 99015596, a node never served again.

**Cause.** The wait is right. In each, a power cut came before some founders had synced any of the root's log: two of five in the first, and one of three in the second. One wipe then left most voters with no log.
That cannot be told from a majority that committed something and was wiped. The simulator's operator answered only after two wipes.

**Fix.** It also answers the root when a wipe and such power cuts have left most founders without a log. Nothing may be forgotten on those nights, as before.

A review found the first form looser than its reason: a founder that stopped early counted as blank for the whole night, and the answer reached waiting shards too.
Now a founder counts only until it has a log again, and a node on which a shard asks too is not answered. An earlier try at that failed the first seed, because it took a seatless member's mark for a log.

**Test.** `weir-sim nights::a_root_that_most_founders_have_no_log_of_goes_on_whole_once_the_operator_lets_it`.
