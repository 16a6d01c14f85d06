# When a copy may go

Each place that deleted a copy used to decide for itself, and "did not answer", "could not read" and "does not have it" were one value. One rule replaced that:

**A copy goes only when its user or `keep` has removed the file, or when its successor is as safe: committed, on two nodes, and on disk if this one is. Silence and errors prove nothing.**

| A copy goes because | What must hold first | Where |
|---|---|---|
| A newer generation replaces it | That is committed, and on a disk if the old one may be | core `shard/kept.rs`; `Node::outlast` |
| It is spare, or its node is drained or full | Two listed holders confirm theirs, and one has it on disk if this one is | data-io `durable::is_outlasted` |
| It is what is left of a failed file, on a node that is drained | A listed holder has as much | The same, and data-io `remains.rs` |
| It is the second of a growing file, on a node that is drained | The home has had another node confirm as much | data-logic `second/` |
| It is damaged | The other holder has read all of its own back | data-io `files/mend.rs` |
| `weir accept` replaces it | Every node that may have more has answered, and the copy is on disk if any part was | weirfs `commands/accept.rs`; data-io `salvage.rs` |

The catalog still does not know what is on disk. Logging that would cost an entry for each copy, so the holders are asked when it matters, which is seldom.

## What it leaves out

- A dead or silent node on another host is drained without a look at its disk, which is left as it is.
- A crash of every node loses the remains of a failed file that were only in memory.
- `ln a b; rm a` in one task removes the committed `a` while `b` still grows. Its bytes are on two nodes by then, but as remains, for `weir accept`.

## One gate, in the simulator too

An independent reading of the states found that the simulator had its own gate, which had drifted. It asked for two successors under `copies = 3`, and counted holders that were being drained.
The decision is now `weir_data_logic::gate`, and the server and the simulator only gather what it asks for. The simulator still keeps no bytes of failed files, so that branch is tested on real servers alone.

Disasters excused every discard, since a catalog that has gone back rightly deletes newer files. They now excuse none that took the last copy of a needed file which still has a name at the end.
The suite's 500 nights pass with both changes. They also pass with a gate that asks for no successor at all: a copy reaches the gate only after its shard has called it spare for two timeouts, and by then the listed holders have theirs.
So the nights do not test the gate's refusals. The `copies` tests do, on real servers.
