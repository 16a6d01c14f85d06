# A store's reader got a chunk that was restored for a retry

**Found by** independent testing of the clients: `stores-reader-gets-a-restored-chunk`.

**How it showed.** It read the old bytes with status 0 while the clean retry ran.

**Cause.** Only the chunk's own rule and its directory's were asked whether the caller is a listed reader.

**Fix.** The rule of the store around it is asked too.

**Cost.** That reader waits for the retry.

**Test.** `keeping restores::a_stores_reader_is_not_given_a_chunk_that_was_restored_for_a_retry`.
