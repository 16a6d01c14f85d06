# A node that came back deleted the last good copy of a file in the overflow

**Found by** an independent review of the states that a file can be in. Reproducer: `returning-node-deletes-the-last-good-copy`.

**How it showed.** A file moved while a holder was away, and was then damaged in the overflow. The holder came back and deleted its own copy.

**Cause.** The audit, the gate for spare copies and the loop that makes room each took the catalog's `stowed` as proof.

**Fix.** Such a copy is surplus, and goes through the gate, which reads the overflow's file back whole. If that is damaged or missing, the node writes it again under the same name, so the catalog need not change. The copy now stays for two timeouts, and costs one read of the file.

**Test.** `copies overflow::a_holder_that_comes_back_restores_what_the_overflow_has_lost`.
