# `weir why` gave up with one node cut off

**How it showed.** In the check of the promises, with one node mute, `weir why` said after 15 s that the cluster does not answer. The other nodes did.

**Cause.** A command asks one node that says it is serving. One that has just been cut off still says so, and the command tries no other.

**Open.** No fix has been tried. Run the command again. Left to try: sending questions, though not changes, to another node when the first is silent.

**Test.** `faults network::why_answers_while_one_node_is_cut_off`, which is expected to fail.
