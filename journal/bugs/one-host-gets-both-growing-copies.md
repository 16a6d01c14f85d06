# Both copies of a growing file went to one host

**Found by** independent testing of earlier testers' leads. Reproducer: `one-host-gets-both-copies`.

**How it showed.** With seven nodes on two hosts, one host's crash took 15 of 18 synced files.

**Cause.** A neighbour in the list on another host counted as no better than a node of the writer's own host.

**Fix.** `Racks::next_holders` ranks by shared hosts first.

**Test.** `racks::tests::a_neighbour_on_another_host_comes_before_any_node_of_the_same_host` in the core.
