# A growing file kept its old rule

After `weir apply`, or a rename of its folder by another node, a file still went by `"close"` although its rule said `"exit"`. Half of a failed task's file got end-of-file. A corrected `after` rule never took effect, and a closed file with no rule that was moved under `"close"` committed under neither.

**Found** by independent testing of the operator's commands, against a record of requests and of the core, and a review of the admitted limits (`apply-leaves-growing-files-their-old-rule.sh`, `apply-leaves-growing-files-under-the-old-rule.sh`, `apply-cannot-mend-a-growing-files-rule.sh`, `renamed-folder-commits-half-a-file.sh`, `moved-folders-closed-file-is-never-wanted.sh`).

**Cause.** A file's terms were worked out when it was opened, and again only for a rename on its own node.

**Fix.** Each home judges its growing files again when the rules change. A declared size is in the log and cannot follow, so `weir apply` refuses such rules and names the files; one that starts during the command fails.

A folder's rename gets `EBUSY` if it would take a file into a stricter rule while that grows on another node or for another step, as that file's own rename does. Having the home follow such a rename was turned down, since a paused home could commit before it hears. A file that the renamer was too early to see is refused at its commit. A reader that waits under `"close"` tells the home now and then that the file is wanted.

**Cost.** `weir apply` and `mv` of a folder each have one more refusal.

**After the fix.** Independent testing of the fix (`rank-cannot-rename-its-jobs-folder.sh`) showed that a rank could no longer move its job's folder into place. A task's file with no rule already waits for its exit, so `"exit"` no longer counts as stricter for it.

`weir apply` at first waited only for the shards, so a file that was closed just afterwards could commit by its old rule. From level 12 it waits for every member's word, or for its retirement if it is silent.

**Test.** `firing new_rules`.
