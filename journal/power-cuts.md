# What survives the crash of every node

## The problem

Only `weir down` wrote the spill folder's index. A job's out-of-memory kill of all servers therefore lost files that lay whole on two
disks, and a run on six machines lost 42,629 files to one power cut. A file that had been saved and was then appended to lost both versions.

## Getting files to disk

A thread looks once a second at the whole copies that the index lacks. It writes those that are a minute old, and appends a record for each that is wholly on disk.

| Choice | Why |
|---|---|
| The bytes stay in memory | Spilling them would turn a minute-old file into a disk read. Their blocks stop counting as kept, or each byte would be charged twice and writers would stall with memory to spare |
| The waiting copies are a map, which a dropped copy leaves | A queue of weak references would hold each freed file's record for a minute: about 900 MB at 50,000 files a second, by arithmetic |
| The index is appended to, and rewritten once half of it is out of date | It was rewritten whole, which is 400,000 records on a full node |
| "Named by the index" belongs to a slot, no longer to a segment | One indexed file would have stopped the reuse of freed space in a whole gigabyte |

## A rewritten file

Only the last option was built.

| Option | Against it |
|---|---|
| The catalog keeps the old generation until the new one is on disk | It needs a log entry for every file that is kept a minute, and a third slot for a file that is rewritten twice. After a cut the user has an error and an old version |
| The old holder keeps its bytes for a while after their release | Nothing in the catalog leads to them |
| Every rewrite goes to disk before it commits | `>> log` in a loop would pay two syncs each time |
| The commit asks the old holders, and goes to disk first only if one has the old version there | One more round trip for a rewrite. A holder that does not answer in 0.5 s is taken to have it |

It is what ext4 does for a file that is replaced by a rename, and the user gets the new version with nothing to do.

## Synced bytes

Forty files were synced to 6,000 bytes while short pauses moved their second copies, and then their writer's node was killed. `weir salvage` gave fewer bytes. There were four causes, of which that run showed the first:

1. The catalog listed two holders of a failed file, and told the third to drop its copy, which could be the longest. Now it lists all, and for 20 s after a failure a salvage asks every member.
2. A node that was picked as second again threw away what it had confirmed before the new copy had caught up.
3. A second gave nothing past the first hole, though `fsync` had covered it.
4. The longest copy was chosen, which after a truncation is not the latest.

`fsync` checked the lease before it waited for the second copy. A node that was cut off, retired, and then heard from its second first returned 0 for a failed file. It now checks afterwards.
