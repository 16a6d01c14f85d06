# A task that wrote more than fits waited for ever

**How it showed.** One task under `"exit"` wrote 400 MiB on a node of 128. It stalled for good, and its readers with it.

**Cause.** Nothing ever gave up on room.

**Fix.** A node that stands still asks all others which files their waiting tasks keep (weirfs `server/circles/room.rs`): uncommitted outputs with their second copies, and inputs that are freed only when their reader ends.
If those take nine tenths of the share after 10 s, the stalled task that has most gets `ENOSPC`.
So does the oldest unfired directory after 30 s, if it has used the room that is kept for it. `weir status` names the file and the cause for ten minutes.

**Test.** `a_task_whose_uncommitted_files_fill_its_node_is_refused`, the three after it, and `a_directory_that_can_never_fit_is_refused`.

**Cost.** Such a writer cannot be rescued by `weir add`, which never gave its own node more room. Servers have a new question, `Standstill`.
