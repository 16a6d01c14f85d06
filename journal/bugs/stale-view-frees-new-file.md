# A stale view freed new files and fired empty directories

Reproducers: `stale-view-frees-new-file`, `stale-view-fires-directory`.

After a cut of 0.4 s between two shards' leaders, raw files were freed for a deleted output, and directories fired for a deleted flag.

**Cause.** A shard's leader acted on its cached views of other directories.

**Fix.** The views only say what seems due. The leader then syncs every view that the decision rests on, the roster's too, and looks again (core `view/proof.rs`, `shard/prompts.rs`).

**Test.** `tasks stale::as_root::a_view_that_is_cut_off_frees_and_fires_nothing`.

**Cost.** One more round trip before each firing under `"exit"` or `after`, and each freeing under `until`.
