# `weir why` gave up with one node cut off

**How it showed.** In the outside check, with one node mute, `weir why` said after 15 s that the cluster does not answer. The other nodes did. Every command that asks the catalog could do the same.

**Cause.** A command asked one node that said it was serving. One that has just been cut off says so until its lease ends, and the command tried no other.

**Fix.** A command goes through the first node that gets an answer from the catalog's root, and tries another every 50 ms. A node that is lost after that is [another bug](command-fails-when-its-node-is-lost.md).

**Test.** `faults network::why_answers_while_one_node_is_cut_off`. As first written it ran the command where no node could be reached, so it could not pass. It now runs it on the network that reaches all.

**Cost.** One more round trip for each command.
