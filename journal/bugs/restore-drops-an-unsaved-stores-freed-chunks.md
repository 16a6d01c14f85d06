# A restore, or a clean retry, took freed chunks out of a store

**Found by** independent testing of the operator's tools: `restore-drops-an-unsaved-stores-freed-chunks`, `clean-retry-guts-a-saved-store`.

**How it showed.** A task was killed while it rewrote a store whose chunks had been freed. `weir salvage --restore`, or a clean retry, removed those chunks as new files.
zarr then read zeros, and a wait for a saved store set the chunks' only copies aside.

**Cause.** A rewrite kept no trace of a freed version. [The first fix](restore-guts-a-store-whose-chunks-were-freed.md) looked in the archive, and only for the operator's restore.

**Fix.** From level 12, an unfinished file knows that it has taken a freed one's name, by a write or by a rename. If it fails, neither takes it back, so it stays failed until it is written again.

**Cost.** One stored field. A clean retry meets such a file, as it does others that cannot be restored exactly.

**Tests.** `saving proofs::a_clean_retry_does_not_take_the_rewrite_of_a_freed_chunk_for_a_new_file` and `nor_does_a_restore_of_a_store_that_is_not_saved`.
