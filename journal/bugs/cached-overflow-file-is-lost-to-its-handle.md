# A handle lost a deleted file of the overflow if its node had cached that

**Found by** independent testing of the overflow. Reproducer: `reopened-overflow-file-is-lost-to-its-handle`.

**How it showed.** A task opened a file that its node had read just before the move, unlinked it, and later got `EIO`.

**Cause.** The server opened the overflow's file only when a read had to wait, and the first byte came from the cache.

**Fix.** Every `open` of such a generation opens the overflow's file, whatever is cached. So it waits while the overflow is away.

**Test.** `copies overflow::a_handle_keeps_a_deleted_file_there_though_it_was_opened_from_a_cache`.
