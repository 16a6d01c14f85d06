# A task that wrote more than fits waited for ever

**How it showed.** One task under `"exit"` wrote 400 MiB on a node of 128. It stalled for good, and its readers with it.

**Cause.** Nothing ever gave up on room.

**Fix.** A node that stands still asks all others which files their waiting tasks keep (weirfs `server/circles/room.rs`): uncommitted outputs with their second copies, and inputs that are freed only when their reader ends.
If those take nine tenths of the share after 10 s, the stalled task that has most gets `ENOSPC`.
So does the oldest unfired directory, if it has used the room that is kept for it. `weir status` names the file and the cause for ten minutes.

At first that refused writes which fitted, when the last tenth was only waiting for a slow reader. A node that keeps other files now waits for 10 minutes.

**Test.** `a_task_whose_uncommitted_files_fill_its_node_is_refused`, the three after it, and `a_directory_that_can_never_fit_is_refused`.
For the slow reader, `a_file_that_nearly_fills_its_node_waits_for_the_slow_reader_of_the_last` and the one after it.

**Cost.** Such a writer cannot be rescued by `weir add`, which never gave its own node more room. Servers have a new question, `Standstill`.
