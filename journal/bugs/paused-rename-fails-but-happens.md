# A rename between shards gave `EINVAL`, and happened

**How it showed.** Its server was paused during 1,100 other renames.

**Cause.** The source's leader finished it, and the target kept only the last 1,024 outcomes.

**Fix.** An outcome is kept until the renamer's own node has asked for it, or is retired.

**Tests.** `weir-core`'s `a_renamer_that_was_paused_is_told_how_its_rename_ended`.

**Cost.** Format: a field in a shard's snapshot.
