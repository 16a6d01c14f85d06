# The overflow's sweep misjudged unlisted files after the catalog had gone back

**How it shows.** In two ways, and neither lost bytes.

- The catalog is put back from a backup, and the bookmarks are deleted. A file that it lists, and that has moved to the overflow since, is called lost and gives `EIO`. It came back after another restart.
- Ever after `weir up --accept-loss`, each sweep deletes the drafts that running servers are still writing. So a move that outlasts the rest between two sweeps cannot finish.

**Cause.** A shard called an unlisted file an orphan if its writer was retired, or if the shard had ever been re-formed. That one answer both had a whole file listed and had a draft deleted.
A backup has not retired the servers that started after it, and being re-formed says nothing about a draft.

**Fix.** A whole file that is unlisted is always checked and listed. A draft of a file that still needs a copy goes only once its writer is retired.
A sweep that falls between a file's rename and its listing now reads that file once for nothing.

**Tests.** `faults overflow::a_catalog_from_a_backup_finds_a_file_that_has_moved_since` and `a_running_server_s_draft_is_not_swept_after_a_loss_has_been_accepted`.
