# A result that left its path unsaved was lost, or held up its node

Reproducers: `renamed-result-is-never-saved`, `waiting-rename-stops-other-writers`.

**How it showed.** Renamed to an `"exit"` name by a task that then failed, it was saved nowhere. Renamed to an unsaved name, it stalled other renames for 30 s.

**Cause.** A file could be owed only under its present path. So one rename marked it as saved, and the other waited with the kernel's locks held.

**Fix.** A generation remembers the path under which it is owed. No rename waits.

**Tests.** `saving names::a_result_that_a_failing_task_has_renamed_is_saved_under_its_old_name`, `saving names::a_rename_to_an_unsaved_name_does_not_wait_for_the_copy`.
