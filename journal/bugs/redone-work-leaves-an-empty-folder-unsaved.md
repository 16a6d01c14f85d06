# An empty folder stays unsaved when another command redoes a failed task's work

**How it showed.** Under `save_to`, a task made `out/a/empty` and `out/a/f`, and failed. A task that was not its retry ran the same `mkdir -p`, wrote `f` again and succeeded.
`weir wait --saved` gave 0, and the copy had `f` but not `empty`. `weir wait --saved out/a` gave 1 and said why. A review of the saving fixes found it.

**Cause.** An empty folder is saved when its task or a retry succeeds. `mkdir -p` leaves the one that it finds to the failed task, and a wait that names nothing does not look for it.

**Fix.** A task that writes over a failed task's file may end that failure, after which no wait could tell that the folder had been left unfinished. So on success it saves that task's links and empty folders, as a retry does.

For the rest, a wait that names nothing asks the shards which tasks have made the links and empty folders under saved names. It gives 1 for an unsaved one of a failed task, if the store or that task's folder around it has
files and all are committed. A folder that still has a failed file, or has no file, does not look finished, and is passed over as before. Saving them unasked was rejected, since a failed task's link could replace a good one.

**Tests.** `saving folders::an_empty_folder_is_saved_when_another_task_redoes_a_failed_ones_work`, and the one after it.
