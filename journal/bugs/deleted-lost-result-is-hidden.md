# The loss of a deleted, unsaved result was not counted

**How it showed.** `weir status` said healthy, `wait --saved` gave 1 for ever, and nothing cleared it.

**Cause.** Files without a name were left out of the count of lost ones.

**Fix.** They are counted, and `weir rm PATH` gives them up. The first version left the cluster unhealthy after `rm` of a lost file, which is how those are cleared. So one that is removed when it is already lost, with no node away, is not waited for.

**Tests.** `saving faults::a_deleted_result_that_is_lost_is_counted_until_it_is_given_up`, `saving faults::removing_a_result_that_is_known_to_be_lost_clears_it`.
