# After `weir accept`, a store's copy kept what an earlier attempt had deleted

**How it showed.** A task deleted a chunk and failed. Its retry found nothing to delete, wrote a file and failed too. After `weir accept` and a 0 from `weir wait --saved`, the copy still had the chunk.

**Cause.** `weir accept` acted only on the deletions of the attempt whose file it kept.

**Fix.** [A removal from a store](../stores.md) reaches the copy when its task ends, however it ends. Neither a retry nor `weir accept` has anything left to do.

**Test.** `saving edits::what_any_failed_attempt_deleted_is_out_of_the_copy_once_the_last_is_accepted`.
