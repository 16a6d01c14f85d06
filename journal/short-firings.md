# Directories that fire short

## The problem

With one ingest node killed, 2 of 40 images came. Each later scan lacked that node's chunks, so none fired, nothing was freed, and the healthy writers stalled. One hung
calibration held its scan in the same way. An image from 99% of the chunks is worth having, provided that nobody can take it for a whole one.

The designs below were compared by reasoning. Only the chosen ones were built, and no speed was measured.

## Who the members are

| Option | Why not |
|---|---|
| The members' names in the directory's summary | That summary is pushed to every node with each change, and a scan has 1,600 names |
| The left-out names in the summary | Late names have no bound. A node also shows its own create before the summary that follows it, so it would show a late file as a member |
| Members are the entries older than the firing | An entry's version changes with every repair, and is lost when a freed name is condensed |
| **Digests of the members in the shard, and a flag on each entry that is not one** | Chosen |

The one function that writes entries sets the flag, so creates, renames, restores and arrivals from other shards need no code of their own. Flagged files are not counted, so one comparison of the count with
that at the firing tells that a member has gone. The listing then ends in `EIO`, and a repeat cannot make an emptier image. Flagged and marked files are never condensed.

A directory used to be judged afresh under a new name. A short one is not: moving it away and back would have let late files in, under readers that had seen other members.

## The deadline

A time in the log would survive a change of leader, but it would compare two machines' wall clocks, and a jump could fire a scan early. The leader counts on its own monotonic clock, and a new leader starts again.
That costs one more deadline at worst. The proposal only says that the time has come. The log counts again and picks the members, so a stale proposal cannot fire on too few.

The roster records when a step succeeded, but not when it failed. So the leader notes the last version in which it saw the step open, and heeds a failure only for directories made by then.
A leader that has missed this falls back on the deadline.

A step's end reaches a reader before the firing that it causes. A reader that waited for a missing name would have been told `ENOENT` at once, and have gone on unmarked. It now waits for the directory's verdict.

## Streaming

A streamed listing, or a streamed open, could hand a reader a file that is later left out, and a hung writer would hold that reader for ever. `stream` on the directory is refused. The directory's listed readers open a
member only once it has committed. Other steps stream as before.

## The mark

It is text in the generation's record, so it moves with every rename and is in every snapshot. It is logged in an entry of its own, which is answered before the commit is sent. A field in the commit would have saved that entry,
but a follower that stops early needs the mark before the commit, and so does `weir accept` after a failure. Whole files cost no entry.

| A task opened a growing input, whose mark is not final | Why not |
|---|---|
| Hold its commits until that input's | A task that peeks at a header would wait for the whole stream, and could deadlock, in pipelines that use none of this |
| Take the mark at end-of-file | Reads end in the kernel, in the library's rings and in the server, and some never reach the end |
| **Watch the input's entry, and ask the log at each commit if it is still growing** | Chosen. A shard remembers the marks of files that have just been deleted |

That left a gap: a task that stopped early at the end of a chain of streams could commit while the mark was still passing down. So a mark now [goes ahead of the bytes](bugs/mark-trails-a-chain-of-streams.md) too.

A first version marked a redirected output through the tasks that had written to it. A test with an empty output showed that such a task is not among them, so a task now marks its standard output as it ends.

## Checks

`faults short` runs real servers: a dead writer's node, the leader's death before and after the firing, down and up, a reset, renames, and each way that a mark travels.
The simulator's scenarios watch every node's view while writers straggle and a node crashes, under 24 seeds. `plant-bugs "short firing"` plants nine bugs for them, and each is caught.
