# A crash in a folder's rename left its links and empty folders unsaved

**How it showed.** None of 300 of each was saved, and the wait gave 0.

**Cause.** Only the renamer added their errands, afterwards.

**Fix.** The shard adds them in the entry that gives a directory its path.

**Tests.** `saving names::a_rename_whose_node_dies_brings_its_links_and_empty_folders`.
