# A node id kept an old size

`sendfile` gave the old size and bytes, and the position after an append was stale, or 2^61 beside a ring (`position-wrong-after-append`).

**Cause.** The kernel was told nothing when a handle moved, or another id wrote.

**Fix.** It is: see [one file, several node ids](../node-ids-in-step.md). No ring is lent beside a handle that appends.

**Test.** `handles sizes::sendfile_gives_what…`, `handles appends::the_position_after_an_append_…`, and `handles model::`.
