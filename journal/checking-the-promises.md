# Checking the promises from outside

## The problem

weir's failures are silent by nature: a false end-of-file looks like success to every program. A test
that asserts "the reader exited 0" cannot tell. And under random faults a test cannot know which files
should have failed, so the easy assertion, "errors are allowed", lets a server that fails everything pass.

## What was chosen

Programs record every call, and a separate checker judges the record. It links nothing of weir's and
reads no server state. These choices were reasoned, not measured:

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How to know the right bytes | Each 16 bytes name their attempt and offset | A checksum of the whole file says nothing about a prefix, and cannot tell a splice from a gap |
| How to judge | For each attempt, the earliest it could have committed, the earliest it could have failed, and when a commit was first seen. Each answer needs one attempt that explains it | A general linearizability search. One writer at a time makes the order of attempts known, so there is nothing to search |
| What a fault excuses | Errors of tasks on that node, until the cluster is healthy | Excusing the whole cluster would hide "the loss of any other node fails nothing" |
| How to cut links | A network namespace for each node, and nftables | A proxy closes sockets where a real partition is silent, and weir treats those very differently. It would not need root |
| How to clean up | A janitor process that waits on a pipe, and kills whatever carries the test's mark in its environment | `Drop` does not run when a test is killed, and servers leave their process group |
| When to go on after a fault | After 40 more tasks have succeeded | A fixed sleep is too short on two cores, and proves no progress |

## What it found

In the first half hour after the first night ran:

| Finding | Seen by | Kind |
|---|---|---|
| A node that got its seat by snapshot panicked in Raft | 18 of 28 tests | Crash |
| `tar` archived a failed file of size 0 as an empty file and exited 0, since it never opens one | A test written after the next row | Wrong answer |
| A failed file's size fell from 489,856 to 0 after every node restarted | P11, in one run of three | Wrong answer |
| A task that outlived `weir down` wrote into the bare folder, and readers there got ends-of-file | P3 and P4, by accident: a "nonsense" frame was a valid order to unmount | Silent loss |
| `open` returned a generation that had just been replaced, and the first read gave `EIO` | P5, once in about 50 runs | Needless error |
| `weir salvage` found nothing just after the writer's node died, though `fsync` had returned | Its own test, every run | Race |

These are fixed. A soak then met the `open` race again, once in about 200 rounds, for a file that was
still growing: a node with a slow link opens it from its own view, and no holder hears of the handle before the
file is committed, replaced and dropped. The soak's logs were lost, because a release build aborts without running
`Drop`, and the same seed did not repeat it. Two guesses from the server's code led nowhere. Cutting the reader's link
for the moment of the `open` showed it every time, and is now a test that passes.

A 40-minute soak at df6d760 failed its memory check: one server went from 144 to 170 MiB in six rounds, and was
then killed by the next fault. The cause is not known. The soak now prints each node's memory.

No run has shown a wrong byte or a splice without a planted bug.

## The second check

At cfb1b3a, a soak with a new seed [passed](../docs/testing.md#the-soak) at its first run. It was too short to clear the growth to 170 MiB.
Every cell of [who sees what](../docs/file-calls.md#who-sees-what) was then tried by hand on four nodes, and held. So did the 10-minute
limit: `ETIMEDOUT` came after 600 s, and after 606 s to a program with a timer. These may surprise a user:

| Tried | Result |
|---|---|
| A committed file is renamed to an `"exit"` name, and then that task or its node is lost | The old name is gone and the new one gives `EIO`. `weir salvage` gave all 40 MiB three times of three, but called them incomplete, and `--restore` refused |
| A handled signal during a streaming `read` of 5 MB | 2 MB came back, even with `SA_RESTART` |
| `getfattr` by a listed reader that does not stream | It waits for the commit, as the tool calls `stat` first. `getxattr` itself does not wait |
| The second close of `closes = 2` from another node | `EBUSY`, though nobody has the file open |
| A symbolic link or a folder is made in a directory that has fired | It is allowed, and listed |

Changes to tests were read too. Two of [the simulator's narrowed checks](simulator.md#where-the-simulator-was-wrong) excuse more than they need to:

- **A file that is gone.** A request on any name that it ever had now excuses it, even one made after its rename had succeeded.
  Only the names of refused or unanswered renames are in doubt. The check on views still catches it where a node watches.
- **A wipe during founding.** The excuse goes to any storm that began before founding was known to be over, however late its wipe,
  and then to all of the catalog. On real servers, nine wipes straight after `weir up` and a first commit lost nothing.

## Wrong guesses

- **That a short read is always the server's doing.** With both copies damaged, reads came back with
  28,672 of 262,144 bytes, and `EIO` only next time. The kernel splits page-cache reads and those of 1 MiB,
  and returns what came before an error. No server can prevent it. The checker now passes such a read only if the
  next read and the close both fail, and never for a small read of a growing file.
- **That libfaketime reaches every clock.** The server read the wall clock through `rustix`, which calls
  the vDSO itself, so the first clock test moved nothing. It failed only because it also demands a
  file whose time is 20 years off. Each fault test now proves that its fault happened where that is in doubt: bits flipped, packets damaged, a file lost.
- **That one planted line makes a retired node answer.** With a lease that never lapsed, the partition
  test still passed: the node's views went stale by themselves and its programs waited. The patch has to
  remove both defences. So these tests do not show the lease alone to be needed.
- **That a planted bug fails at the checker.** Two failed earlier, at a test's own assertion or wait,
  which says much less. A test that panics now prints the verdict on its record so far.
- **That three seconds are enough for deleted files to leave the disk.** A soak failed with 194 MiB still there,
  which was gone later. Emptying takes up to 4 s under load. The soak now waits for every node's spill to be exactly zero.

## Not covered

- A real power cut. Killed servers leave the kernel's cache, so a missing `fsync` would pass here.
- Renames and deletes are not part of the random load; they have only fixed tests.
- Faults come one at a time in the soak. Overlapping ones are left to the simulator and a few fixed tests.
- The steady clock is never skewed on real processes.
