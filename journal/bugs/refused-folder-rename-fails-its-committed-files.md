# A folder's rename that was refused failed the files in it

**How it showed.** `mv stage/b out` got `EPERM`, since `out` had fired. Every file in `stage/b`, which an earlier task had committed, then gave `EIO`. So it went for the loser of two nodes that claimed one folder. Found by the outside check.

**Cause.** Files [grow again](renamed-folder-keeps-its-old-rule.md) before their folder moves, and only one refusal was foreseen. After any other they failed with the mover.

**Fix.** Unless the rename may have been logged, those copies commit at once, with the bytes and the time that they had.

**Test.** `names renames::so_does_one_that_only_the_log_can_refuse`.
