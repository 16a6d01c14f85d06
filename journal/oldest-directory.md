# Room for the oldest directory

A later step has a larger share of each node, so that it can write what frees an earlier step's files. A ruled directory breaks that chain: none of it is freed until all of it is there.

The oldest unfired directory therefore counts as a step between its writer and its reader, and its inputs as steps before that (node `rank.rs`). A file starts with its step's rank.
When it is short of room, here or for its second copy, its home looks through its views for the oldest directory (node `files/room.rs`), and raises the file's rank if that needs it (mount `growing/room.rs`).
A cluster with room does none of this.

| Choice | Why |
|---|---|
| Ranks of its own, and not the reader's | Directories that have fired and wait for a slow reader would use up that reader's room |
| Inputs rank below members | One large input would take the room in which its output is written |
| Oldest by creation, among those with files. Those that were made in advance count by their first files | Clocks differ between hosts, so times decide only where the order of creation says nothing |
| A task's other files follow the input that it last opened, until that is freed | It cannot finish its member without its log, and may write the member under another name. Giving all such files room would let later scans take it |
| With no such input, a writing step's files that nobody is to read get the least of these ranks | A log is often begun before any input is opened |
| An unfired directory is passed over once four later ones have been read | A scan that is short for good must not keep the room from all others |
| Views, and no search of all nodes | Each stalled node would ask all the others, for each scan |

The new ranks are spread over the same 40% as the steps'. So where two steps write, and the second fills a ruled directory, the first has 54% of a node where it would have 69%.
