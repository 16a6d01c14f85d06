# `weir accept` took silence for absence

Also: `accept-empties-a-file-that-survives`.

**How it showed.** With the best holder paused or away, it committed a stale or an empty file, and the rest was deleted.

**Cause.** "Did not answer" and "has none" were one value, and retired nodes were not considered.

**Fix.** A reply says `Has`, `Absent`, `Unreadable` or `Silent`. If a file has lost its home, every other node must be up and must answer, unless `--force` is given.

**Tests.** `copies remains::accept_waits_for_a_node_that_may_have_the_bytes` and `accept_takes_no_claim_for_the_best_while_a_node_is_paused`.

**Cost.** With two nodes away, `weir accept` needs `--force`.
