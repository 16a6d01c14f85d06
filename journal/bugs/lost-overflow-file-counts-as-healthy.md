# A file that was known to be missing from the overflow counted as healthy

**Found by** independent testing of the overflow. Reproducer: `lost-overflow-file-counts-as-healthy`, `accepted-loss-hides-lost-overflow-files`.

**How it showed.** A read gave `EIO` and status named the file, but said healthy. `weir down` gave 0.

**Cause.** That damage was only a sentence among the problems.

**Fix.** It counts as a missing copy, as damage on a node's own disk does. Each shard's carer also looks for the listed files at its start and twice a minute (node `overflow/missing.rs`), so a restart does not forget a missing one, and one that an accepted loss has brought back is found. That takes a query of level 12. Unlisting the file in the log was rejected: reads would go on failing after it was put back, until a sweep had found it. So `weir wait` and `lost` still do not know of it.

**Test.** `copies overflow::a_file_that_is_missing_there_is_found_with_no_read_and_is_not_healthy`.

**Still open.** A restart forgets damage inside a file until the next read meets it.
