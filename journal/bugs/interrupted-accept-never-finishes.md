# An interrupted `weir accept` left copies growing for ever

Also: `accept-fills-two-nodes`.

**How it showed.** Every later run failed. A sparse file's copy also filled two nodes with zeros.

**Cause.** The work was dropped with its connection, and holes were copied as bytes.

**Fix.** A draft that is dropped is failed and removed. Holders say where the next written byte is.

**Tests.** `copies remains::an_accept_that_is_interrupted_leaves_nothing_growing` and `accept_leaves_holes_as_they_are`.
