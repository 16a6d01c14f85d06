# A lock's holder did not read its own write

A read-only handle that was opened under the lock kept the old bytes and size after its task had written the file, with status 0.

**Cause.** Only the taking of a lock moved such a handle.

**Fix.** So does the holder's first write. If another task on the node has the same generation open to read, the handle stays on it, [as at a lock](first-lock-of-two-readers-gets-estale.md).

**Test.** `handles locks::a_locks_holder_reads_its_own_write_through_a_handle_that_only_reads`.

A reader whose second walk has led to that node id cannot be sent to another, so the id is not taken until it has opened it. That race was found by reading, and has no test.
