# An unknown exit status committed half a file, or failed a good one

**How it showed.** On Linux 6.1, a Python exception committed half a file if a shell reaped the process. Files under `after` failed though their writers had exited 0. A server that was short of descriptors did both on any kernel. Found by independent testing on old kernels.

**Cause.** A hold for an exception took an unknown status for success. A process outside `weir run` with an unknown status counted as a failed task. And no process got a pidfd once a quarter of the descriptors were in use.

**Fix.** A writer gets a pidfd until three quarters are. With no status, a file that was closed for an exception fails, and any other that is held is left to its task's status. `after` and `closes` ask for no status, so an unknown one does not fail a file that was closed.

**Tests.** `programs old_kernels::unknown`, which the guests run, and `calls hosts::a_server_that_is_short_of_descriptors_still_learns_its_writers_statuses`.

**Cost.** With no status, a file also fails if Python had handled the exception and exited 0 soon after. Its task is told.

**What is left.** On Linux 6.1 under Yama, Python outside `weir run` shows neither why it closes a file nor how it ends. Its file commits, as on a disk. To fail it would fail every such program's files behind a status 0.
That has no test: it needs a kernel that keeps no status, and the guests run only tests that pass on the host too.

`python-exception-commits-half-on-6.1`, whose Python is in a task, still gave half a file to 2 of 8 readers on a loaded host. By reading, the look at the process had timed out, and the hold then ended by its timer, as for [a hidden Python](hidden-python-is-taken-for-harmless.md). That timer is gone.

**Reproducers.** `kernels/python-exception-commits-half-on-6.1.sh`, `kernels/good-copy-fails-under-after-on-6.1.sh` and `kernels/busy-node-loses-exit-statuses.sh`.
