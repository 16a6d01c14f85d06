# A moved attempt failed the workers that streamed its output

**Found by** independent testing of [moving slow work](../moving-slow-work.md). It was in no release.

**How it showed.** There was no fault: one match of nine took 6 s, and was moved. Release 0.11.0 was right in each case.

| The worker that streamed its output | What happened |
|---|---|
| A sink that appends to a file outside the mount | It ran twice, so the file had 1,917,510 bytes for 1,000,006. Every status was 0 |
| One with no clean retry that appends to its output | Its match was given up |
| One whose own output a plain task streams | That task got `EIO` |

**Cause.** Only a reader outside `weir work` kept an attempt in place, since a worker's attempt would simply be run again.

**Fix.** Every streaming reader does so, but for an attempt that may be moved itself, in a step that streams nothing on.

**Test.** `work moving::so_does_one_that_is_streamed_by_a_worker_which_may_not_be_moved`. None has the third case.

**Cost.** In a chain of streaming workers, a slow attempt stays where it is.
