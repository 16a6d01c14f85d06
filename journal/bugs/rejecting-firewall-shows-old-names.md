# A node behind a rejecting firewall shows old names for 3 s

A firewall that rejects connections looks like a crash, so the node is retired at once. Its views are trusted for up to 3 s more, and a program outside `weir run` can see old names there.

**Found by** an audit of the limits that the manual and the journal admitted.

**Cause.** A refused connection is taken as proof that the server has ended. See [the review](../review.md).

**Open.** Not tried. To wait for the node's lease would delay the news of every real crash from 1 s to 3.

**No test.** The retirement, a change and a look must all fall within the last 3 s of a lease, which a test on a busy machine cannot force.
