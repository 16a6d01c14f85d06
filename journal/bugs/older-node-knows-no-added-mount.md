# An older node did not know the mount of an added one

**How it showed.** Several nodes share a host, and one came from `weir add`. Its task opened a file through an older node's mount, ignored the `EPERM`, and was not failed: `weir run` gave 0, and its output committed.
A search for the same cause found a second case. On an older node, `weir wait` gave 0 for an absolute link to a failed file in the added node's mount, which it took to be outside the cluster.

**Cause.** A server had the list of mounts from its own start.

**Options.** The kernel's table of mounts gives real paths, but a task's tag is made from the path in `cluster.toml`, which may go through links. A task can clear `$WEIR_MOUNT`, and reading its environment can wait for it.

**Fix.** A server reads the cluster's folder again when a guest's mount is not in its list, and when a link leads into a FUSE mount other than its own. While it cannot read the folder, the guest's call waits,
and the link counts as one whose target has not come.

**Tests.** In `handles outsiders::`: `an_older_nodes_refusal_fails_a_task_of_an_added_node`, `an_older_node_refuses_only_once_it_can_read_which_nodes_there_are` and `an_older_node_follows_a_link_into_an_added_nodes_mount`.
