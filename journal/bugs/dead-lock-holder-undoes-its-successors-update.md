# A dead node's last rename replaced what its lock's next holder had committed

**How it showed.** A server was killed while its rename was delayed on the network. The lock passed on, the next holder exited 0, and the rename then arrived. Found by independent testing of the catalog.

**Cause.** One shard freed the node's locks as soon as it heard of the retirement. Another shard had not heard yet, and took the node's request.

**Fix.** A node uses a lock only once every shard follows all the retirements that came before the lock was granted (fs `fences.rs`). That goes for the pins of directories too. See [the decision](../changes-of-the-dead.md).

**Tests.** `weir-sim --test locks`.

**Reproducers.** `catalog/dead-lock-holder-undoes-its-successors-update.py`.
