# A paused node kept another file's bytes

**How it showed.** With `--no-encryption`, a node was paused for 7 s while another wrote Zarr chunks, each of which ends in its own CRC32C. It then served some chunks with another chunk's bytes, and status 0. A checker of the promises found it.

**Cause.** The socket was lent the arena's pages. When the link timed out they went to the next file, while the kernel still had them queued for the paused node. Only the frame's checksum guarded that,
and all data of one length that ends in its own CRC32C has the same one.

**Fix.** Nothing is lent: the socket copies what it is given.

| Turned down | Why |
|---|---|
| Give the pages back to the kernel when a link breaks | They hold bytes that are still in use, and at their edges other files' |
| Hold them until the peer closes its end | A dead host never does, and they would keep a full node's memory from its writers |

**Test.** `plane faults::what_is_still_on_a_closed_link_does_not_change_with_the_senders_memory`.

**Cost.** Without encryption, about 0.1 CPU-s for each GB that is sent, by [the figures for which lending was kept](../data-plane.md). It was not measured again. Protocol 7.
