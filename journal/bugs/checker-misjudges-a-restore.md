# The simulator's checker took a restore for a view that went back

**How it showed.** Seeds 93010670 (`[sync] missed 0.vis`) and 93013613 (`[views] went back`).

**Cause.** The checker was wrong. In both nights a failed file at `0.vis`, with a committed one behind it, was renamed over `3.vis`, and `3.vis` was then restored.
That gives the committed file its old name back, as [the manual](../../docs/runbook.md#night-after-night) says. The checker followed only renames whose source had been created once and never touched again.

**Fix.** It also allows a return if renames that were not refused, and whose answers showed that generation or are unknown, lead to a name that may have been restored afterwards.

**Tests.** The simulator's `a_restore_returns_what_a_failed_file_brought_along_to_its_old_name`. `only_a_restore_where_a_rename_took_it_brings_a_file_back` shows what the checker still refuses.
