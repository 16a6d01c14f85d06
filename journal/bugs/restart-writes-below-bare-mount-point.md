# A restarted server writes below a bare mount point

**Found by** independent testing of copies and the overflow: `restart-writes-below-bare-mount-point`.

**How it shows.** If a server restarts while a still empty overflow is unmounted, files move below the bare mount point, and their readers hang once the disk is back.

**Cause**, from reading the code. A starting server makes the overflow's root, with its parents, if the catalog lists nothing there.

**Open.** No fix has been tried.

**Test.** `open copies::a_restart_makes_nothing_in_the_place_of_an_overflow_that_is_away`, which is marked as known to fail.
