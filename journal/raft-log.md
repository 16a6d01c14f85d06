# The Raft log: sync before acknowledging, or write behind

Every create and every commit is an entry in a shard's log, so the log's delay is in each `open`
for writing and between each close and a remote end-of-file. The log shares its disk with spill.

**Kept: one `fdatasync` before each acknowledgement.** Writing behind is faster, most of all beside
a busy disk, but it cannot keep the promises when every node loses power. It is in commit
`e23daaf`.

## The two designs

| | Sync first | Write behind |
|---|---|---|
| A voter acknowledges | after one `fdatasync` for all that was waiting, of all groups | at once; a thread writes and syncs every 50 ms |
| After a crash | it takes its seats again | its file may lack what it acknowledged, so it starts empty and gets new seats |
| After `weir down` | the same | a mark says that the file is whole, and it is believed |

## Measured

`cargo run --release -p weir-node --example catalog_latency -- DIR`: five nodes in one process on
loopback with TLS, all five logs on one virtio disk with ext4. Each writer creates and commits
empty files in one directory for 2 s. The two builds ran alternately on a 32-core machine that was
also compiling, so the ranges are wide. They cover three runs with a quiet disk and two with a busy
one. The table gives creates; a commit took 0.05 to 0.2 ms more at the median, for its round trip
to the second copy, and 1 to 1.5 ms more with 256 writers.

| Disk | Writers | Sync: p50 ms | p99 ms | files/s | Behind: p50 ms | p99 ms | files/s |
|---|---|---|---|---|---|---|---|
| Quiet | 1 | 0.46–0.59 | 1.5–1.9 | 690–900 | 0.16–0.20 | 0.34–0.45 | 1,980–2,460 |
| | 16 | 0.87–0.97 | 2.3–2.9 | 7,300–8,000 | 0.55–0.69 | 1.1–1.5 | 9,900–12,500 |
| | 256 | 4.4–5.9 | 12–17 | 18,500–24,000 | 5.4–6.3 | 16–34 | 16,800–20,000 |
| `dd oflag=direct`, 1.5 GB/s | 1 | 1.6–2.1 | 8.1–8.3 | 215–256 | 0.16–0.19 | 0.33–0.40 | 2,040–2,460 |
| | 16 | 3.0–3.4 | 14–17 | 2,100–2,300 | 0.55–0.74 | 1.2–1.7 | 9,100–12,200 |
| | 256 | 6.7–6.8 | 31–35 | 15,500–16,100 | 4.6–5.5 | 14–21 | 19,400–24,000 |
| `dd conv=fdatasync`, 512 MiB bursts | 1 | 0.62–0.69 | 38–71 | 260–320 | 0.14–0.20 | 0.27–0.37 | 2,020–2,880 |
| | 16 | 1.0–1.1 | 67–68 | 3,300 | 0.51–0.66 | 1.1–1.4 | 10,400–13,300 |
| | 256 | 4.4–5.6 | 79–85 | 12,000–14,000 | 5.0–5.2 | 11–16 | 20,600–21,800 |

- With a quiet disk the sync costs 0.35 ms, and under load nothing: one sync covers hundreds of
  entries, and both designs are limited by CPU. The profile there is flat (name comparisons,
  allocation, wake-ups).
- Beside direct writes, which is what spill does, it costs ten times the delay. Beside buffered
  bursts the slowest 1% wait 40 to 85 ms. That is the real price.
- This is the worst case for syncing, since all five voters share the busy disk. On separate
  machines an entry waits for the fastest three of five (reasoned, not measured).

## Why the faster one lost

When every node loses power, each file may lack its last 50 ms. There are two things to do with
such a file, and both break a promise (reasoned; the loser's test
`a_crash_loses_even_what_was_written` shows the first):

- **Disbelieve it**, as the loser does. No voter is left, so all names are gone, those of files
  that were spilled hours ago too, and `weir status` cannot say what was lost. Killing every server
  with SIGKILL, as a batch scheduler does at the end of a job, has the same effect.
- **Believe it.** A commit that gave a reader its end-of-file can be forgotten. A rewritten name
  goes back to its old bytes with no error, and a directory that fired can take new files.

Three crashes among a group's five voters are as bad, if they come faster than seats are replaced.
With the sync, even the worst case above does 12,000 files a second in one directory, against a
peak of 4,000.

## The file

One file holds all groups, so a node with many seats still does one sync at a time.

- **Zeros are written ahead.** A sync that grows a file, or fills space from `fallocate`, must
  also commit the file system's journal (reasoned).
- **A torn tail is not damage.** The first idea was "a good frame after a bad one means damage".
  It is wrong: two frames that were not yet synced can reach the disk in either order, and a power
  cut would then make every node throw its log away at once. So each frame says how much of the
  file had been synced when it was written, and a bad frame is damage only if a later one says
  that it had been synced. An empty frame after each sync speaks for the last real one. A test
  flips a bit in each byte and gets back everything or nothing.
- **Damage discards the whole log.** A voter with a shortened log could help elect a leader that
  lacks a commit. A voter with none just gets a new seat.
- **A full or failing disk** gets its file erased, and only then does the node acknowledge from
  memory. If even the erasing fails, it acknowledges nothing. A node could stay in memory for
  good, but the nodes of a local cluster share one disk and lose their logs together, so the
  records are kept and written back once there is room.
- **Compaction** rewrites the synced part on another thread, and the log's thread adds what came
  meanwhile.

## Not solved

Damage that removes the end of the file whole, such as a disk restored from a backup, looks like an
older log. The core notices when a leader's heartbeat names a commit that the seat had acknowledged
and lacks.

## Since then

A log is no longer erased when a write fails, or when it is damaged: see [its bug](bugs/full-disk-erases-saved-catalog.md). An older log is known by [bookmarks](old-disks.md).
