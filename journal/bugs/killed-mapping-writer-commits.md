# A forked worker's death did not fail the file that it had mapped

Half of a file committed.

**Cause.** Only the handle's opener was judged.

**Fix.** Once pages have been written back, a process is judged if it has asked for a page or synced. So is one that forked from a process with the mapping and ran no new program, unless SIGTERM ended it: pools send their workers away with that, whether or not they know of the mapping.

A worker that has the mapping and no descriptor sends no FLUSH. But as it ends it waits for the changed pages to be written back, so each write-back looks for such a process below the handle's opener.
Only a signal counts. At first any bad status did, and a child that could not run its program failed its parent's file (`missing-tool-fails-a-mapped-file`): that sends the same requests as a worker that gives up.

**Test.** `handles mappings::a_forked_worker_that_is_killed…`, `a_killed_worker_that_has_no_descriptor…` and `a_pool_fills_a_mapping…`. `commits declared::a_mappings_worker_that…` has SIGTERM and an exit with status 1, each beside a plain folder, which keeps the same half.

**Cost.** A look in `/proc` at the opener's threads and descendants, shared by the write-backs that arrive together.

**As on a disk.** A forked worker that touched only pages which others had read in, never synced, and got SIGTERM, is not seen, so its half-made change can commit. Nor is one with no descriptor, if it exits by itself or leaves no changed page to wait for.
A parent that checks its workers' statuses avoids it, under `"exit"`.

No fix is possible for SIGTERM. In both of these a parent clears a mapping and forks, the worker stores a byte, the parent sends it SIGTERM and waits for it, and the parent closes the file and exits 0:

| History | Right answer |
|---|---|
| The worker has done all its jobs, and Python's `with Pool()` ends | Commit |
| The worker had more to store, and the parent has given up on it | Fail |

They differ only in what the worker would have done next, so even a perfect sign of its stores cannot part them. Two remedies were built, and each was run ten times on six programs. These runs failed their file:

| Program | As it is | Judge every heir of the mapping | Judge one whose `write_bytes` is not 0 |
|---|---|---|---|
| Half-made change to a synced page (should fail) | 0 | 10 | 10 |
| The same, to a page that was changed already (should fail) | 0 | 10 | 0 |
| A pool only computes, and its parent stores | 0 | 2 | 0 |
| A pool fills the mapping | 0 | 3 | 0 |
| A pool fills it after `flush` | 0 | 4 | 3 |
| A pool logs to a disk | 0 | 2 | 0 |

So each fails a common, correct program at random.

**Open.** The brief promises an error when a writer dies, so this stays among the known issues, though a disk gives the same half. The two tests of `commits declared` that show it are marked.
