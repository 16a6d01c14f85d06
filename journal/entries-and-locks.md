# One entry for a commit, and creates outside the kernel's lock

## The problem

On eight cores, a scan of 1,600 chunks fired 0.8 to 2.0 s after its last close, and its longest create took 2.4 to 3.7 s (29af4126, two nights under `perf`, on a busy host).
A calibrated chunk's commit took two log entries in a row. Each `mkdir -p` and create made its requests under a directory's lock, one caller at a time.

## Kept

| Change | Before | Now |
|---|---|---|
| A commit carries the inputs that it frees, up to 4,096 | Two entries in a row | One |
| A `mkdir`, a link or a create with `O_EXCL` learns from the push of its own change whether its folder has ever lost a name | A quorum read | None, unless it has |

`mount round_trips` counts these. **Neither has been timed.** The second needs no field in the answer, since the leader pushes the directory's summary anyway.
The simulator's `until` scenario checks which inputs go while a node crashes among the commits.

Two costs stay:

- An attempt of `weir work` logs its inputs first. A shard may commit its output after its node is lost, with no word of them.
- A create under `any_version` still walks to its output with quorum reads, from the top directory. It must know what was committed there before it. If the shard's leader looked later instead,
  a flag that came in between would free nothing. A walk that trusted its views above the last folder could miss two renames, and free tonight's input for last night's output.

## Built and taken back

| Change | Commit |
|---|---|
| One announced `mkdir` of a name goes on at a time. The others get `EEXIST` from their announcement, after a check that nothing is mounted on the way | 1b5e135c, a3c0c348 |
| In a crowd, the library announces a create and opens without `O_CREAT`. The server reads the umask, and leaves a thread that may have confined itself to the kernel. `fopen` is not covered | The same |
| An announcement gives way for up to 250 ms while its node has more than 16 commits under way | a3c0c348 |
| Tasks share one look at a node's waits | ba6467ca |

No optimised build of them was timed. These are unoptimised builds, with 300 chunks, on eight cores of a host with a load above 250. The builds also differed in other commits.
Each range covers a night's four scans, in seconds:

| | To the firing | Longest create |
|---|---|---|
| Without | 0.66 to 0.74 | 1.2 to 2.2 |
| With | 0.62 to 1.4 | 1.9 to 5.1 |
| Without | 0.70 to 2.6 | 1.5 to 2.9 |

Imaging, which they do not touch, also took twice as long in the second night, so this shows neither a gain nor a loss. They were [timed later](a-scans-burst.md), and all but the giving way came back.
Even with them, a folder's first create on a node holds the lock for one entry, since there is no crowd yet.

## Where the rest goes

From 12 s of one night's servers on 29af4126, about 3,700 samples:

| Threads | Samples | Of those |
|---|---|---|
| The mount's | 1,413 | LOOKUP 542; WRITE 390; reading io_uring's pages 140 |
| The catalog's | 1,020 | Packing entries 173; a task's end, which scans all running tasks, 94; the leader's duties, `until` among them, 42 |
| The links' | 761 | |
| The pool's | 510 | Listing all waits 88, which each task does after 30 s |

The guess was that the leader's search for files to free would stand out. It does not.
