# Writers that do not wait

A telescope cannot pause, yet a healthy writer waited for whichever node was in trouble: in `close` for its second holder, and in `mkdir`, its first
lookup and its create for a shard's leader.

**Kept: `close` returns at once, and the catalog gets 10 ms before a writer goes ahead of it.** Commit `6681936` has all three designs behind
`WEIR_GRACE_MS`: over a minute it waits for the log and the second copy, and at 0 it never does.

## Measured

`ahead::measure_the_longest_call`: five nodes in networks of their own, eight writers on four of them, a chunk every 100 ms and a new directory every
500 ms. Each node in turn is the victim. The table has the longest call of each of the five runs, lowest to highest, in milliseconds. The machine had
32 cores and a load of 60 to 140, so tens of milliseconds are noise.

| | No fault | Paused | Killed | Cut off |
|---|---|---|---|---|
| `f69eea6` | 34–56 | 814–1,039 | 56–94 | 814–1,168 |
| Wait, with second copies that race | 111–159 | 163–923 | 91–146 | 167–1,403 |
| Never wait, first version | 23–56 | 18–687 | 25–37 | 21–739 |
| 25 ms, first version | 69–112 | 58–430 | 124–377 | 144–1,079 |
| 10 ms, three runs | 27–50 | 32–58 | 16–53 | 18–62 |

Waiting cannot beat an election. The long calls of both first versions were one oversight, which `strace` found: the library asks for an extended
attribute before a `stat`, and that waited.

Never waiting is no faster under a fault, and gives up `EBUSY`, `mkdir` as a lock and a current first look even when nothing is wrong. With a short
wait those are lost only while the catalog is late. One late answer makes the node skip the wait for a second, so the steps of a path do not add up.
Creates in a crowded directory or a quick series skip it always, since the kernel lets one at a time into a directory.

## What it costs

- **Closed files die with their node.** Of a killed node's writer, 1 closed file was lost in 2 of 15 kills (3 of 5 with the 25 ms version), and none in the 10 kills of the two designs
  that wait. Its `weir run` fails either way.
- **Two nodes, one name.** The later task fails with "created PATH, and the log refused that", and the other is unharmed. If it truncates and the other's
  file has already committed, it replaces that, as on a disk. A create that does not truncate waits 200 ms more for the directory's view, or a slow
  first look would fail a task that only meant to append.
- **A full cluster stopped draining.** Writers ran on to files whose second copies had no room, so none committed. `close` waits again when its node is short of room.
- **Retries** do not go ahead. They did at first, and were shown a directory that was absent to them one call later: 2 of 7 runs of a fault test, with lateness forced.

## `mkdir` as a lock

Two tasks could both be told that they had made a directory. The call does not say whether its caller would accept `EEXIST`. These were reasoned:

| Option | Against it |
|---|---|
| Only `mkdir -p` goes ahead | Recorders in Python, C or Rust would wait for a sick leader again |
| Every loser's task fails | Of 1,600 writers that share a scan's directory, nearly all lose |
| Answer `EEXIST`, and make it when it is used | A task that claims work this way would skip it, and so might all others |
| **The `mkdir` command without `-p` waits. Any other loser fails unless it puts a ruled file there, and fails if it removes it** | A program that claims a directory and then fills it is taken for one that shares it |

That last case is what the contract allows: a writer need not wait to make the directory for its file.

## How names that the log lacks are kept

[The lease](creates.md) could not be shared, and stalled others. Nothing is reserved here. An unlogged name is in no view, and any call that would meet
it waits for it, so the rest of the mount is unchanged.

- A file's inode comes from its generation's id, since SQLite checks that it does not change.
- A directory is a placeholder until the log says which node made it. An id derived from its parent and name would have let all makers agree, but it
  comes back after a rename or a removal, and nodes disagree on how many of those they have seen.
- Each node still tries the `mkdir` of a scan's directory once, at three log entries for a loser. It is no longer in anybody's way.
- A second that took bytes before the create was logged is replaced, since an audit could have told it to drop them.

## Small files

zarr writes each chunk under a temporary name and renames it, which was two round trips and a second copy. In a quick series, in a directory that the
task made, the create is kept back for 3 ms, or until its rename, and is then logged once under the last name. With a flat 3 ms a slow program missed the
moment every time; with a flat 50 ms, a task started elsewhere could miss the file.

On an idle machine of 32 cores, three runs each in turn. The later commit has other changes too.

| | `0f7f209` | `1a2ee7d` |
|---|---|---|
| A zarr store of 2,048 chunks, seconds; tmpfs takes 0.28–0.34 | 6.6–7.6 | 2.4–2.6 |
| `weir bench small-files`, files a second | 1,440–1,580 | 3,290–3,600 |
| Creates a second into one directory | 4,160–4,500 | 7,100–7,550 |

That is 8 times tmpfs, and the target was 5. No call of a chunk waits for another node now; what is left is about ten calls, six of them `stat`, that each go through the kernel to the server.

## Growing files and memory

80,000 closed files under `"exit"` took 700 MiB. Dropping each file's own task and its watch on the catalog brought that to 455. `heaptrack` shows the rest,
about 5 KiB a file, spread thinly: 0.9 in the draft, 0.6 in its link, 1.6 in the data plane, and the catalog's records. Nothing short of packing closed files
away would fit them in 128 MiB, and that was not built. A node refuses more growing files than its memory can track.
