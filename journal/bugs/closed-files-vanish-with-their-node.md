# Files that had been made and closed were missing after their node's crash

**How it showed.** Of 600 closed files, up to 20 were missing where they should have failed, and a listing gave 0. An `fsync` of their folder, or of a later file, did not help. Found by independent testing of the admitted limits and of the catalog.

**Cause.** A node with a directory's grant answered creates before the log had them.

**Fix.** No node asks for a grant, so every create waits for the log. See [the decision](../no-early-answers.md).

**Tests.** `order early_answers::no_file_that_was_made_is_missing_after_its_nodes_crash`. `weir-sim grants` now allows no missing file.

**Reproducers.** `admitted/closed-files-vanish-with-their-node.sh`, `catalog/synced-folder-loses-its-names.py` and `catalog/synced-journal-names-files-that-are-missing.py`.
