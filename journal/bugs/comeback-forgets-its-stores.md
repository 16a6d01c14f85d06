# A task that went on after a crash forgot its stores

**Found by** independent testing of [a server that comes back](../a-server-that-comes-back.md). It was in no release.

**How it showed.** A task with `handles_errors` read one file of a store. Its server crashed, and another task committed the next version. It then read a second file from that one, and exited 0.

Another had removed a store's file, or made a store with only folders in it. The store failed with the node, and the task exited 0.

**Cause.** Only the server knew which version the task saw. And the check at the task's end looked for failed files, but not for failed stores.

**Fix.** A task's ticket is voided before it is bound to a version, as before it is given a mark. Its end is checked against the same list as a repeat's.

**Cost.** A task that has read a committed store does not go on. One that only makes stores still does.

**Tests.** `work comebacks::nor_one_that_has_read_a_store`, and `one_that_has_lost_a_store_fails…` beside it.
