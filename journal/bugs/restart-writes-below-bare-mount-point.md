# A restarted server writes below a bare mount point

**Found by** independent testing of copies and the overflow: `restart-writes-below-bare-mount-point`.

**How it showed.** If a server restarts while a still empty overflow is unmounted, files move below the bare mount point, and their readers hang once the disk is back.

**Cause**, from reading the code. A starting server makes the overflow's root, with its parents, if the catalog lists nothing there.

**Fix.** The first shard logs each path at which a node has found the cluster's folder, before that node uses it. No server makes the folder at such a path again. `weir up --overflow` makes only a path that is new to the cluster.

**Cost.** A stored field, an op and a query of level 12. An empty folder that was really deleted must be made by hand, as status says. A new catalog, or one below level 12, still cannot tell a bare mount point from an empty disk.

**Test.** `copies overflow::a_restart_makes_nothing_in_the_place_of_an_empty_one_that_is_away`.
