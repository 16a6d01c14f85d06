# An output that a shell has opened in another node's mount gets no mark

**How it shows.** Several nodes share a host, and `cal/1` has fired short. In n1's mount, `weir run --step image --node n2 -- sh -c 'cat $WEIR_MOUNT/cal/1/*' > img` exits 0.
`img` has no mark, and is saved with no note, with or without `--task`. With `--node n1` it gets both.

**Cause.** A task may still write [what a shell has opened for it in any mount](write-through-another-mount-is-lost-with-status-0.md). Its marks are on its own node, which [does not tell the other](mark-does-not-pass-between-mounts.md).

**Fix.** `weir run` [refuses to start](error-on-another-mount-fails-no-output.md) with a descriptor in another node's mount.

**Test.** `faults short::an_output_that_is_redirected_into_another_nodes_mount_is_refused_or_marked`.
