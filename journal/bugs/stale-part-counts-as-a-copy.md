# A stale part counted as a copy of a file that its own writer had failed

**Found by** independent testing of the data plane. Reproducer: `stale-remains-count-as-a-copy`.

**How it showed.** A restarted node was listed for its first MiB of a failed file. Status was healthy after the home's loss, and the next loss took 7 of 8 synced MiB.

**Cause.** The shard only counts holders, and leaves it to each holder that claims a part to have that matched. The holders that the failure itself names never claim, so nobody watched over the best copies.

**Fix.** The home watches from the failure on. It takes the seconds that have confirmed for its matches, so it copies nothing until one of them leaves. Once the home is retired, each audit tells every holder to watch (core `shard/holders.rs`). That alone left a gap of up to 5 s, which the test met once in seven runs: the audit can be answered before the shard hears of the retirement. So a node also starts to watch its parts as soon as its own roster shows that.

Holders count the true copies, and the log does not. So status could still say healthy until a holder's roster showed its match's loss. Each node now says which retirements it had acted on as it counted. While any file has failed, one that is behind the catalog counts as an unsettled copy.

**Cost.** A sent field of level 12. Status is healthy a moment later after a loss.

**Tests.** `copies confirmed::a_stale_part_is_no_copy_of_a_file_that_its_own_writer_failed`, which loses the two in either order, and `admin::survey::tests::a_failed_file_is_not_safe_on_the_word_of_a_node_that_has_not_heard_of_a_loss`.
