# The next lock holder's death took back a finished update

The first task got 0 and lost its update, or was failed for the second's death (`next-lock-holders-death-fails-finished-update`).

**Cause.** The second joined the first's generation, although that was closed.

**Fix.** A task that holds a lock commits another's closed file with no rule before it opens or first writes it.

**Test.** `handles locks::the_next_holders_death_leaves_a_closed_update_committed`.

**Cost.** A commit and a new generation for each change of hands.

A file that both keep open is still one generation, and fails with either. To wait for the other's end could deadlock, so `weir run` waits only for its bytes to be on two nodes, from where they can be salvaged.
