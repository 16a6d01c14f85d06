# An empty folder stays unsaved when another command redoes a failed task's work

**How it showed.** Under `save_to`, a task made `out/a/empty` and `out/a/f`, and failed. A task that was not its retry ran the same `mkdir -p`, wrote `f` again and succeeded.
`weir wait --saved` gave 0, and the copy had `f` but not `empty`. `weir wait --saved out/a` gave 1 and said why. A review of the saving fixes found it.

**Cause.** An empty folder is saved when its task or a retry succeeds. `mkdir -p` leaves the one that it finds to the failed task, and a wait that names nothing does not look for it.

**Open.** No fix was tried. Give both runs the same `--task`, or use `weir accept` on the folder, which saves it.

**Test.** `saving folders::an_empty_folder_is_saved_when_another_task_redoes_a_failed_ones_work`, which is expected to fail.
