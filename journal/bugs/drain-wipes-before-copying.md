# Two drains wiped both copies

**How it showed.** Both commands gave 0 at once.

**Cause.** A shard whose leader had not heard of the drain counted nothing as short of a copy, and the command trusted that count.

**Fix.** A drain waits until no shard lists the node for a copy. The node then makes sure of each copy that it has, with the holders themselves (`Node::hand_over`).

**Tests.** weirfs `commands::members::tests::a_shard_that_has_not_heard_of_the_drain_holds_it_up`.

**Cost.** A drain asks the catalog once for each copy.
