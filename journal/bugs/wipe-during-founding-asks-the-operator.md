# One wiped disk during the first start asked for `--accept-loss`

**How it showed.** In 4 of 14,000 simulated nights, and never released. One of three nodes died before it took its first seat, and another was wiped. The root group waited for the operator, though no file had been made.

**Cause.** The seat that was never taken had no bookmark, and every lost voter needed one. The joins in the log also made the group count as used.

**Fix.** A commit is on most voters, so up to half of them may lack a bookmark. A root group counts as unused until it has chosen the shards' first voters.

**Tests.** The simulator's `one_wipe_beside_a_founder_that_never_took_its_seat_needs_no_operator`.
