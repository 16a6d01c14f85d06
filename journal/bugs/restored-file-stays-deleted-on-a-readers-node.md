# A restored file stayed deleted on a reader's node

**Found by** independent testing of the operator's tools.

**How it showed.** A task renamed a draft over a file and failed, and the old version was restored. Nodes that had looked at it showed no links and its old mode. `chmod` gave `ESTALE` or was lost, and `cp` refused it.

**Cause.** The restore brings the generation back under the draft's inode. A node found its FUSE inode by the generation alone, and that still stood for the removed file.

**Fix.** A lookup passes over a FUSE inode that belongs to another file.

**Cost.** Two more looks in the server's tables for each lookup of a file.

**Test.** `calls remade::a_file_that_is_restored_after_a_rename_over_it_is_not_taken_for_deleted`.
