# Two callers on one node both removed a folder

**How it showed.** In the simulator's reference model, two overlapping `rmdir`s of one folder both succeeded. So did an `rmdir` and a rename. It has not been seen on real servers.

**Cause.** [The lock on a folder](rmdir-succeeds-for-a-folder-that-was-renamed.md) kept out other nodes only. The kernel orders one mount's calls in a folder, but not those of `weir rm` or a clean retry.

**Fix.** A node's own callers queue for that lock too (`weir-fs`, `names/pins.rs`).

**Test.** `weir-sim model::three_hundred_runs_of_file_calls_match_the_reference`.

**Cost.** One node's moves of folders to new parents take turns, as those of two nodes did.
