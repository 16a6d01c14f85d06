# A re-formed shard failed one of an attempt's outputs, and the retry doubled a row

**Found by** independent testing of a cluster under faults. Reproducer: `re-formed-shard-commits-half-an-attempt`.

**How it showed.** Most of one shard's disks were wiped just as an attempt succeeded. Its output in that shard failed, and the one in another shard committed. The retry appended its row to that again, and the worker gave 0.

**Cause.** A re-formed shard fails every growing file, since it may have lost any word of them. The success was then taken back, and the match was run again as if nothing had committed.

**Fix.** If one sealed output fails while another is whole, the match is given up at once, and its cause says so. Its inputs stay. That also goes for an output whose holders are all lost with the attempt's node.

**Cost.** An op of level 12. A command that would only have written its outputs again now needs `weir retries` after such a loss.

**Test.** Core's `a_match_is_not_run_again_if_only_some_of_its_outputs_have_committed`.

**Open.** The other outputs stay committed, though the worker says that the match has failed. To commit a sealed file in a re-formed shard was not tried: its readers and holders have been told of the failure before the shard can hear of the seal, and a generation leaves `Growing` only once.
`disks one_shard::an_attempts_outputs_commit_all_or_none_though_a_shard_is_lost` demands the one row, and is marked as known to fail for the rest.
