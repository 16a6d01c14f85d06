# When a listing ends

A folder with no directory rule has no moment at which it is whole. A listing that waits for too little gives a part of the inputs. One that waits for every writer hangs when a writer is waiting for it.

**Only the pipeline file ends a wait.** Each rule that can put an input below a folder is an *inflow* (rules `inflows.rs`). It is over when its writer step has ended, when a directory at or above the folder has fired,
or when the one name that it spells out exists. A listing, a look at a name that could be a folder, and `weir wait` all wait for their inflows (node `awaiting/paths/inflows.rs`).

## Why the guesses went

Up to 0.8.0 (7173be9), a listing in a step without `tasks` ended after a lull of 2 s. Each writer's node read `/proc` twice a second, to see whether that writer was waiting for its reader, and a look waited only for a name with a digit.
Nine bugs stayed open, three of them wrong answers. For most of them, two programs that make the same calls need opposite answers: a script that runs a writer, a reader and the writer again leaves the same log as one whose second writer is late.
Only the user knows which is meant. The guesses took about 1,500 lines, and a seal cost a round trip for each create below a scan.

The price is that loops and scan-by-scan scripts now wait until they are declared. So `weir run` says after 30 s what would end the wait, and a waiting call takes up new rules from `weir apply`.

## Where a firing above is not enough

The plain rule is that any fired directory above ends the wait. Two cases would have turned working pipelines into wrong answers, so they wait on:

- The directory's writer is not the inputs' writer. A scan that `ingest` has finished says nothing of the flags that a monitor writes below it.
- The directory counts files. Sixteen `.vis` files say nothing of `raw/*/flags/*`, [nor of a store or of `*.flag` beside them](bugs/count-ends-a-listing-of-other-files.md). For the same reason a count denies no missing file below it but its own members, and hidden names.

## Other choices

- A rule for a name says that it is no folder, but not if the rule takes every name. A last rule for `**` would otherwise have switched off every wait for a scan.
- `await_folders = false` spares only looks. An `opendir` shows that the name is meant as a folder, and under CAPIO-CL, whose translation sets the key, a glob of a late scan would otherwise have been empty again.
- A rule that an earlier one shadows brings nothing. The patterns' automata are run abreast from the folder down, so `cal/*.vis` above `*/*.vis` is seen to leave nothing in `cal`.
- `weir wait` on a folder whose files no step reads and no `tasks` promises still goes by the task that made it. Nothing in the pipeline file speaks of such a folder's end, and every script that waits for a saved store would have needed `weir finish`.
- A log may still hold `Note::Sealed`. It is replayed, and nothing reads it.

## What 0.8.0 did

A *pass* let one reader go on without some writers. A *seal* was a number in the directory's record, which the writer's mount checked before each new name and again after that was logged.

| The writer | Its later names | Why |
|---|---|---|
| Waits for the reader as its child | Are let in | No order of events could have shown them to the reader |
| Polls or waits for a file that may be the reader's | Are let in, and the reader fails unless it made that name before they came | To refuse them would end an ingest that looks for a stop file between scans |
| Is stalled for room, or polls for a later step's file | Are refused | They may have been meant for the reader, which has ended by the time they come |
| Has not started, in a step with `tasks` | Are refused | The count says that it belongs to the same night |
| Has not started, and its script waits for the reader | Are let in. The reader has got `EDEADLK`, after 10 minutes | Other scripts may be about to start tasks too |
| Has not started, in a step without | Are let in. A reader that had to wait for its inputs fails if it is still running | See below |

These were turned down then:

| Option | Why not |
|---|---|
| Going on once the folder has been quiet for a while | A writer that waits for the telescope is quiet too |
| Sealing a scan's folder once no task of its step has run for a while | A task that waits in a batch queue would be refused, after the reader had committed a part |
| Sealing it once the step's script only waits for the reader | It was tried. A second host's script started 12 s later, with the same outcome |
| Sparing a listing the failure of a task in a later scan | It was tried. A task that went through the scans backwards left a part |
| Sealing in a step without `tasks` | A script that runs a writer, a reader and the writer again leaves the same log as one whose second writer is late. It works on a disk, and its data would be refused |
| Trusting a rule that gives the polled name to the reader | It was tried. An ingest that used the gains if they were there was passed while it wrote |
| Failing a reader that has ended | Its commits stand, and its status has been given |
| Guessing the glob's pattern from the names that the reader opens | A wrong guess is a wrong answer. It is used only to spare a reader that picked from what was there before it waited |
