# An announced create had its thread told that an input was missing

Several processes of a listed reader wrote `out/log`, in a container that had another folder mounted on `out`. One then opened an input that had not come yet, and got `ENOENT` at once. Its task ended with 0.
That happened in 2 runs of 2, and in none without the library.

**Cause.** An announcement leaves a note for its thread, which the OPEN takes. An `open` that succeeded elsewhere sent no OPEN, and the library took the note back only after a failure.
The thread's next LOOKUP of any missing name was then taken for part of a create, and was shown no placeholder. A LOOKUP of the announced name let an `open` without `O_CREAT` make the file.

**Fix.** A note for a create has no bearing on another name, which also covers a signal handler that runs before the `open`. The library takes the note back unless it has opened a file of the mount.

**Tests.** `a_thread_that_has_announced_a_create_still_waits_for_its_input` and `a_create_that_ends_in_another_file_system_leaves_no_name_in_the_mount` in `waits`, which both failed before.

**Cost.** One `statx` for each announced create, which sends no request.
