# Unseen damage and the loss of the other holder make a file unreadable

**Found by** a review of the known limits. Reproducer: `unseen-damage-and-one-crash-lose-a-file`.

**How it showed.** A byte of a spilled copy was changed behind the server's back. Status still allowed the loss of a node, the other holder was killed at once, and the file gave `EIO`.

**Cause.** That is two faults, and the file has two copies. Nothing tells a server that its disk has changed.

**Fix.** None is possible. Even if `weir status` read every disk back, damage could come just after the read. Parity would mend one byte, but not a lost range. The right outcome is an error and never wrong bytes, a count from when the damage is met, and the whole file once the other holder's disk is back. `copies = 3` outlasts both faults.

**Test.** `copies damage::unseen_damage_beside_a_lost_holder_gives_an_error_until_that_is_back` checks that outcome. `a_copy_that_is_damaged_does_not_count_as_healthy` shows what is left, and is marked as known to fail.
