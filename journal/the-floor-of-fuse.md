# Real programs, and the floor of FUSE

## The problem

Opening a MeasurementSet took 21 times as long as on tmpfs, against a goal of 3, and had been 11 before shared locks were logged. Most other programs missed their goals too, and
nobody knew how much of that any FUSE file system would pay.

`perf record -e fuse:fuse_request_send` counted the requests:

| | Requests | Mostly |
|---|---|---|
| Opening a MeasurementSet 20 times | 3,450 | 1,477 LOOKUP, 520 OPEN for 340 files, and 140 SETLK, of which each that locks was a log entry and a sync of every directory on the path |
| Writing one | 8,500 | 3,079 LOOKUP, 1,972 GETATTR, 687 SETLK |
| aoflagger; WSClean | 16,000; 38,000 | LOOKUP, as each opens the subtables again and again |
| zarr, for each chunk: writing; reading | 13; 4 | Five LOOKUP and three GETATTR; two LOOKUP |
| Spectra; writing through `mmap` | 1,036; 2,020 | READ, for page faults |
| Five edits of a header | 104 | |

## Locks

| Option | Verdict |
|---|---|
| A node keeps a lock until another asks for it | Reasoned. The shard would have to call nodes back, and a silent one would hold up the asker until its lease ends |
| It keeps it for a moment after each use | Reasoned. A reader that comes back at once starves another node's writer |
| **It keeps it for 50 ms from the grant, and not at all once the shard has refused anybody** | Kept, for `fcntl` locks and one process. The refusal is remembered for 1,024 grants, so it needs no clock |
| **A lock with no rival since the last syncs nothing** | Kept. The grant [already says so](locks.md#which-handles-move) |
| **A task under a record lock gets its own node id at the first LOOKUP** | Kept. 3,450 requests became 2,340. Its gain in time was not measured apart |
| Keep such a handle's pages and size in the kernel | Reasoned. Another holder's write would not show until the next lock |
| Let the kernel keep a directory's attributes for 10 ms | Reasoned. About 300 requests fewer, but a new task could find a directory that has been removed |

Times tmpfs, before and after, in turn: medians of three, with the range. The later build has other changes too.

| | 32 cores | 2 cores | 2 cores, no library |
|---|---|---|---|
| Writing | 3.2 (3.0–4.5) to 1.9 (1.8–2.2) | 3.9 to 2.0 | 24 to 7.0 |
| Opening | 53 (33–56) to 14 (13–16) | 39 to 14 | 26 to 23, within the noise |
| Rows | 4.0 (2.8–4.1) to 1.4 (0.9–1.4) | 2.4 to 1.2 | 351 to 17 |
| A whole column | 0.86 to 0.80 | **0.38 (0.3–0.7) to 1.4 (0.5–1.6)** | **1.1 (0.8–1.3) to 2.5 (1.2–5.0)** |

The last row's ranges overlap, but both medians on 2 cores are worse. The cause was not looked for.

## The floor

`bench/programs/floor.sh` adds libfuse's `passthrough_ll` over tmpfs. It keeps no second copy, and its locks stay in the kernel. All figures here are from a machine of
family 26 at a load of 50 to 90, which hurts most where there are many requests: on an idle one an earlier build wrote zarr in 7.5 times tmpfs and read it in 5.2. A run on an idle
machine [failed](locks.md#moving-a-handle-too-far), and was not repeated.

| | weir | Goal | Asked about every name | All cached |
|---|---|---|---|---|
| Writing a MeasurementSet | 1.9 (1.8–2.2) | 1.5 | 21 (12–24) | 18 (18–22) |
| Opening it | 14 (13–16) | 3 | 37 (13–53) | 2.5 (2.0–5.5) |
| Writing through `mmap` | 2.8 (2.8–3.3) | 2 | 3.0 (2.1–3.1) | 3.0 (2.5–3.1) |
| Spectra | 4.6 (2.8–4.7) | 2 | 7.6 (7.4–8.9) | 9.0 (7.9–9.6) |
| A header | 4.9 (3.6–7.1) | 3 | 5.7 (5.0–7.0) | 4.4 (4.3–5.6) |
| WSClean | 1.6 (1.2–1.6) | 1.15 | 3.3 (1.8–3.9) | 1.3 (1.0–1.7) |
| aoflagger | 1.7 (1.4–1.9) | 1.15 | 2.6 (1.7–4.5) | 1.1 (1.0–1.3) |
| zarr, writing | 16 (9.2–18) | 5 | 31 (6.2–42) | 11 (5.0–14) |
| zarr, reading | 15 (11–16) | 2 | 31 (7.6–33) | 5.1 (3.9–9.1) |

By its medians weir beats the example wherever that is asked about every name. The misses are of three kinds:

- **Mapped files.** tmpfs maps its own pages. Any FUSE server has them copied into fresh ones, and the example misses these goals too. The header belongs here: one `open` took 26 ms, probably to free the pages
  that the step before had cached. In one trial five edits took 55 ms after a read of the cube, and 26 ms without.
- **Names.** Only the fully cached example comes near the goals for opening, aoflagger and WSClean. That needs the kernel to answer for the server, and weir's answers depend on the caller and on other nodes.
  Writing a MeasurementSet opens its subtables in the same way.
- **zarr** misses even when all is cached. Each chunk is a create, a write, a close and a rename, or an open, a read and a close.
