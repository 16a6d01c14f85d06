# While `weir run` was paused, its task was told that an input was missing

**How it showed.** Under Yama, a `weir run` was stopped for 5 s. Its task got `ENOENT` for an input to come, and committed a result without it. Found by independent testing on old kernels.

**Cause.** There the server sees a caller through its `weir run`. It gave a look up after 2 s, and then guessed from the name whether the caller was about to make it.

**Fix.** The server waits for `weir run`, unless the caller is killed. The limit is now `weir run`'s own, and only for a look at memory, which can block. A path that cannot be read no longer makes a name missing.

**Tests.** `programs old_kernels::unknown::an_input_to_come_is_not_missing_while_weir_run_is_paused`.

**Cost.** Under Yama, those of a task's calls that need a look wait while its `weir run` is paused.

**Reproducers.** `kernels/paused-weir-run-makes-inputs-missing.sh`.
