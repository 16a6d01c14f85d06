# A lock's holder was told a size without the file's last hole

**How it showed.** Two tasks on two nodes each reserved a slot at a table's end under a lock, by `truncate`. The second's `stat` missed the first's slot, and a record was overwritten, with status 0. Found by independent testing of the clients, and of the core.

**Cause.** The size was asked of the file's home as a salvage would ask, which counts only up to the last written byte.

**Fix.** The home is also asked where the hole after that ends. A server of 0.10.0 answers that too.

**Tests.** `calls locks::a_holder_on_another_node_is_told_a_size_with_its_last_hole`.

**Cost.** One more round trip for such a `stat`.

**Reproducers.** `lock-holder-is-told-too-small-a-size.sh` and `lock-holder-is-told-an-old-size.sh`.

**A suspicion that was wrong.** By reading, a streamed file with an unwritten range in its middle was still told as too short. But a home counts to its last written byte, streamed or not.
`calls locks::a_holder_on_another_node_is_told_the_size_of_a_stream_with_a_gap` passed with no change.
