# A file that was known to be missing from the overflow counted as healthy

**Found by** independent testing of the overflow. Reproducer: `lost-overflow-file-counts-as-healthy`.

**How it showed.** A read gave `EIO` and status named the file, but said healthy. `weir down` gave 0.

**Cause.** That damage was only a sentence among the problems.

**Fix.** It counts as a missing copy, as damage on a node's own disk does.

**Test.** `copies overflow::a_file_that_is_known_to_be_missing_there_is_not_healthy`.
