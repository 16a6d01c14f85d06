# A flag that a task moved into place freed inputs whatever became of that task

**Found by** independent testing of the core.

**How it showed.** Raw data was kept until `done/{1}` under `any_version`, and a task's last act was `mv todo/1 done/1`. Its node died before its output committed, and both were gone.
A task with the mark of a short scan likewise freed the chunks that had been left out.

**Cause.** A committed file's rename takes effect at once, unless the new name's rule asks for more. It neither failed with its mover nor took its mark.

**Fix.** A file that is moved to such a path is copied, and commits as the mover's own file would. That goes for an attempt of `weir work`, and for a marked task.

**Tests.** `keeping any_version::a_ticket_that_…`, both of which failed without the fix.

**Cost.** The copy, and a failed file at that path if its mover fails.

**Still open.** Any other task's move takes effect at once. It was copied too at first, if the mover had uncommitted files. Independent testing found that this stalled a task that runs all night with a log open (`all-night-task-frees-nothing-until-its-end`), so it was undone.
A flag inside a folder that is moved is not copied, unless some rule there asks for more than a close. There was no time to try that. `open steps::a_ticket_in_a_folder_that_a_failed_task_has_moved_frees_nothing` marks it.

Two more fixes were weighed by reading, and were not built.

| Option | Why not |
|---|---|
| Copy the flag only if its mover has a closed output that has not committed | A task that appends to its log with `>>` has one all night, and would stall as before |
| Copy the flags in a folder that an attempt moves | `Template::may_name` lets a wildcard stand for any text, so under `done/{1}` every file in the folder passes for a flag. A whole scan would be copied, and would fail with the attempt. It first needs a match that knows what each wildcard can be |
