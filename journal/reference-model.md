# File semantics under the simulator

## The problem

The simulator linked neither the mount nor the node. It had a simpler `mkdir`, rename, create and commit of its own, and never retried a task. So races between the steps of one call were left to tests of real clusters.

## The design

`weir-fs` holds the node's part as async code over a `Host`, with static dispatch. `Fs<H>` has the methods, and `Node` dereferences to it, so the mount changed in two lines.
Extension traits were the first plan. They would have needed an import in up to 107 files. The night was not timed for this move alone.

The server needs `Send` futures, and the simulator is made of `Rc`s. It wraps them in `send_wrapper`. Three things had to change in its executor:

- Programs need real wakers, for tokio's locks and channels. `watch` wakes in a random order, so the woken are sorted.
- A killed program is dropped later, since a lock's destructor sends a request.
- Waking every inner future at each turn spun for ever, because `FuturesUnordered` yields after polling them all.

mountpoint-s3 compares one call at a time with its reference. Here calls overlap and nodes are lost, so the checker searches for an order, as linearizability checkers do.

## What it found

Of its first 150 runs, 33 failed.

| Cause | Outcome |
|---|---|
| [A removed folder counted as whole](bugs/removed-folder-counts-as-whole.md) | Fixed |
| [One node removed a folder twice](bugs/one-node-removes-a-folder-twice.md) | Fixed |
| [A rename met a folder that it had not locked](bugs/rename-moves-a-folder-that-it-has-not-locked.md) | Fixed |
| A growing file goes on behind one that its own node renames over it, and can still commit | That is by design, and the reference lacked it. A node now writes one file at a time |

Of 2,000 fresh runs after that, two failed. One was [a fourth bug](bugs/folder-made-during-a-rename-keeps-the-old-path.md).
The other was a commit behind a renamed file after all. The reference now lets such a commit succeed or find its file gone, and demands that a success is kept.
That run also showed that such a version is kept with the times of the file in front of it. What a restore then shows was not tried.

Other changes then altered what each seed does, and two of the suite's 300 runs failed. Both were bugs: [a refused rename left an old path](bugs/refused-rename-leaves-a-folder-its-old-path.md), and [a half-removed folder kept its parent](bugs/half-removed-folder-keeps-its-parent.md).

Of 5,000 fresh runs after those fixes, two failed. In one, a restore gave its node's retirement as another kind of error, which is mended.
In the other the checker was wrong: it took a paused task's commit, rightly refused after its fence, for a change.

## Ten old bugs, put back

They were chosen before the model was written, among those with a fix in code that the simulator links. So its author knew them, and they are no sample of all bugs, most of which were the mount's.
Each is one edit in `crates/weir-sim/plant-bugs`, and was tried once, with 500 runs, before the two changes above. With no bug planted, none of those failed.

| Bug | What was put back | Runs that failed |
|---|---|---|
| [failed-rename-removes-the-empty-target](bugs/failed-rename-removes-the-empty-target.md) | The target is dropped first | 3 |
| [rmdir-succeeds-for-a-folder-that-was-renamed](bugs/rmdir-succeeds-for-a-folder-that-was-renamed.md) | No lock on the folder | 48 |
| [older-attempt-overwrites-its-repeat](bugs/older-attempt-overwrites-its-repeat.md) | A repeat does not await the fence | 498 |
| [lost-task-destroys-its-retrys-result](bugs/lost-task-destroys-its-retrys-result.md) | A change goes on under the next incarnation; not the mount's part | 1 |
| [restore-deletes-retrys-files](bugs/restore-deletes-retrys-files.md) | A new file is removed by name | 38 |
| [two-nodes-write-one-file](bugs/two-nodes-write-one-file.md) | `mkdir` answers from its own view | 442 |
| [edit-then-rename-drops-commit](bugs/edit-then-rename-drops-commit.md) | The source's kept version is released | 50 |
| [wait-passes-symlink](bugs/wait-passes-symlink.md) | A link counts as committed | 500 |
| [wait-passes-folder-being-written](bugs/wait-passes-folder-being-written.md) | `after` takes any folder | 500 |
| [rename-refused-beside-silent-holders](bugs/rename-refused-beside-silent-holders.md) | It gives up after 5 s | 0: missed |

The last needs both holders silent for 5 s while the renamer stays a member, and a round has one fault. Two more are found so rarely that the suite's 300 runs may miss them.
