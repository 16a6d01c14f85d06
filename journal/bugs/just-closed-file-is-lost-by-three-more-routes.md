# A file that had just been closed was lost by three more routes

**Found by** independent testing of [a fix](wait-saved-passes-a-file-that-was-just-closed.md): `just-closed-file-is-lost-by-three-more-routes`.

**How it showed.** After `cp new MOUNT/images/sky`, a `weir rm`, or an `rm` on another node, deleted the result unsaved. A `SIGTERM` to its server failed it.

**Cause.** Its commit was still on its way, and only a wait and `weir down` let that finish.

**Fix.** Before a result that grows on another node is deleted, that node is asked to log its commit, if its rule is met. A server that is signalled to stop gives its own commits 5 s.

**What failed.** `weir rm -r` at first removed nothing while such a commit lacked the very room that it would have made (`full-cluster-refuses-rm-of-its-results`). After 2 s it now removes the finished files first.
`saving arriving::a_removal_makes_room_for_a_result_that_it_waits_for` covers that.

**Cost.** One more round trip for each `unlink` of a saved path. Deleting a result waits for its commit, as it did on its own node, and for a silent writer's node until that is retired. `weir rm` gives 1 after 30 s of that.

**Open.** If most servers are signalled at once, no log is left to take the commit. The file fails, as in a power cut, and `weir salvage` has its bytes.
`open commands::a_closed_file_commits_though_its_server_is_the_last_to_be_told_to_stop` is marked as known to fail.

**Tests.** `saving arriving::a_file_that_was_just_closed_is_saved_though_another_node_deletes_it` and `so_it_is_if_its_server_is_told_to_stop`.
