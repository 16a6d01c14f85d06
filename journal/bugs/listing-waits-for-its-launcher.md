# A listing waited for the writer that had started it

**How it showed.** A writer's task wrote some files, and ran `weir run` for their reader. The reader's `cat raw/*` hung, with no error.

**Cause.** The listing waits for the writer step's running tasks, and this one was waiting for the reader.

**Fix.** A task that is among the lister's ancestors counts as ended once each of its processes only waits for its one child, down to the lister's `weir run`. One that has put the reader in the background and works on is still waited for.

**Test.** `a_glob_does_not_wait_for_a_writer_that_started_it_and_waits_for_it`.

**Open.** The listing still waits if the writer step has `tasks`, or if the writer waits for its reader in another way: on another node, through a pipe, or with other threads or children. Use `poll` there.
`a_glob_ends_though_a_writer_with_a_count_waits_for_it` is expected to fail.
