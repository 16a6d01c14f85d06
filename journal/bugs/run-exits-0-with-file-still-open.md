# `weir run` exited 0 with a file still open

Reproducers: `run-exits-0-with-file-still-open`, `run-exits-0-before-delayed-release`.

With `>(gzip > out)`, or with a RELEASE that the kernel held back, `weir run` gave 0 for a growing file, and one node's loss destroyed it.

**Cause.** The task's end gave an open file 100 ms, or 10 s, and then went on without it.

**Fix.** The end waits for the last close for as long as the file grows, and 20 s more. Then the task fails. A file under another rule than `"exit"` that a live process of the task holds has not met its rule, and makes the success [provisional](succeeded-task-loses-its-file.md).

**Test.** `tasks endings::weir_run_waits_for_a_file_that_its_command_left_open`, `weir_run_fails_if_the_last_close_never_comes`.

**Cost.** A task that leaves a daemon with a log open on the mount gets 125, where it got 0.
