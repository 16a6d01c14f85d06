# `fsync` returned 0 on a file that had failed

**How it showed.** A firewall rejected the root's leader, and `fsync` succeeded for 2 s after others saw the failure.

**Cause.** A refusal retires a node at once, while its lease still runs.

**Fix.** `fsync`, and `close` outside a task, end by bringing the roster up to date. Waiting out the lease would have cost seconds at every crash.

**Tests.** `disks links::as_root::fsync_fails_once_the_file_has_failed_though_its_nodes_lease_runs_on`.

**Cost.** A round trip to the root's leader in each, and a wait while that is elected.
