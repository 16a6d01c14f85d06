# A node that came back deleted the last good copy of a file in the overflow

**Found by** an independent review of the states that a file can be in. Reproducer: `returning-node-deletes-the-last-good-copy`.

**How it showed.** A file moved while a holder was away, and was then damaged in the overflow. The holder came back and deleted its own copy.

**Cause.** The audit, the gate for spare copies and the loop that makes room each took the catalog's `stowed` as proof.

**Fix.** Such a copy is surplus, and goes through the gate, which reads the overflow's file back whole. If that is damaged or missing, the node writes it again under the same name, so the catalog need not change. The copy now stays for two timeouts, and costs one read of the file.

Independent testing of that fix found two more routes. A failed file's holder was still released for a damaged copy (`returning-node-deletes-the-last-good-remains`), so the choice of the best remains now reads the overflow's back first. And mending needed the shard's folder to be there (`returning-node-cannot-mend-an-emptied-overflow`). The sweep made a like mistake with an absent disk's parts of a failed file (`empty-disk-deletes-a-streams-parts`), and now keeps them.

**Test.** `copies overflow::a_holder_that_comes_back_restores_what_the_overflow_has_lost` and `one_with_a_failed_files_synced_bytes_keeps_them`.

**Still open.** A failed file is kept on the node, but is not written to the overflow again. The simulator has its own copy of the gate, which lets such a spare copy go, since its overflow damages nothing.
