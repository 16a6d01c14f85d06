# An open file that had lost its name was never repaired

**How it showed.** Its holders were lost in turn, with `under_replicated` at 0 in between, and its reader got `EIO`.

**Cause.** The catalog knows nothing of such a generation.

**Fix.** When a holder goes, the reader's node takes a copy for as long as the file is open (data-io `rescue.rs`). Until then `under_replicated` counts it, and a drain waits.

**Tests.** data-io `plane keeping::a_deleted_file_that_is_open_outlives_both_holders_in_turn`.

**Cost.** The copy takes room on the reader's node.
