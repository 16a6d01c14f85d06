# A restore took freed chunks out of a saved store

**Found by** independent testing of the operator's tools: `restore-guts-a-store-whose-chunks-were-freed`.

**How it showed.** A task was killed while it rewrote a saved store whose chunks had been freed. `weir salvage --restore` removed those chunks as new files, and the next wait set their only copies aside. Both gave 0.

**Cause.** A rewrite keeps no trace of a freed version, so it looks like a file that its task has added.

**Fix.** A store's failed file stays if its rule frees such files and `save_to` has a copy of it. The restore then gives 1.

**Cost.** The restore looks at the archive for each such file. The operator must write it again, or copy it back.

**Test.** `saving proofs::a_restore_does_not_take_the_rewrite_of_a_freed_chunk_for_a_new_file`.
