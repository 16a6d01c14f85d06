# A link to nothing met an `after` rule

**How it showed.** Under `after = ["done"]`, `done` was a link to a flag outside the mount that did not exist yet. The directory fired with one chunk of two, and its listing gave 0.

**Cause.** Any link that led out of the mount counted as committed.

**Fix.** It counts once its target exists, which the waiting node tries ten times a second (node `awaiting/links.rs`). One that leads back into the mount through other links is followed there. The wait ends with the link's writer step, or at its `wait_limit`.

**Cost.** `weir wait` waits for such a link too. The target must be visible to the servers.

**Test.** `readers reads::a_link_that_leads_out_of_the_mount_counts_for_after_once_its_target_exists`.
