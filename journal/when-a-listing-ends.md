# When a listing ends

A folder with no directory rule has no moment at which it is whole. A listing that waits for too little gives a part of the inputs. One that waits for every writer hangs when a writer is waiting for it.

The rule is that a listing waits for whatever the pipeline file says may still come. It goes on only when it sees that the writer is waiting for it, and never because time has passed or because of a folder's name.
A look at a scan's missing folder is the same wait, and ends in the same ways.

## Going on, and answering for it

A writer's node looks at its processes twice a second (process `idleness.rs`). Only if one polls, or only waits for a task that it has started, does the node ask the others. The search for circles through room asks the same question.
Both end in a *pass*, which lets one reader go on without some writers (tasks `standby.rs`, `listers.rs`). What follows depends on how sure it is that the writer's later names are meant to come later.

| The writer | Its later names | Why |
|---|---|---|
| Waits for the reader as its child | Are let in | No order of events could have shown them to the reader |
| Polls or waits for a file that may be the reader's | Are let in, and the reader fails unless it made that name before they came | To refuse them would end an ingest that looks for a stop file between scans |
| Is stalled for room, or polls for a later step's file | Are refused | They may have been meant for the reader, which has ended by the time they come |
| Has not started, in a step with `tasks` | Are refused | The count says that it belongs to the same night |
| Has not started, and its script waits for the reader | Are let in. The reader has got `EDEADLK`, after 10 minutes | Other scripts may be about to start tasks too |
| Has not started, in a step without | Are let in. A reader that had to wait for its inputs fails if it is still running | See below |

A *seal* is one number in the directory's record (node `awaiting/seal.rs`). The writer's mount checks it before each new name, and again after that is logged. It first brings its view of each folder above that could be sealed up to date, unless the task made that folder.

## Turned down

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
