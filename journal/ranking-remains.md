# Ranking what survives of a failed file

**Problem.** Nodes may have different parts of a failed file, and the best is copied over the others. Three losses of synced bytes came from a part that claimed the greatest recency without having earned it:
[any part of a stream](bugs/streams-remains-rank-by-length.md), and [a home's record on disk](bugs/homes-old-record-outranks-later-syncs.md).

**Decision.** A part ranks by the number of the last check that it has confirmed. Only a running home, a copy of what that has, and a whole copy rank above all checks.

| Option | Outcome |
|---|---|
| Keep ranking streams by length, once they have confirmed a check | Mends the rename. But a stream with a header that is filled in last has two versions of one length, and the stale one could win |
| Rank every stream by its checks at once | During an upgrade node by node, a stopped 0.10.0 second saves its short part with the greatest recency. That would outrank all that is synced later |
| The same, for streams that begin at level 12 | Chosen. The home says so in `Begin`, and keeps to its first word |

**Cost.** One field in `Begin`. Streams that began below level 12 keep the old ranking on their seconds. What is salvaged of a stream may now have holes, as that of any other file may.
