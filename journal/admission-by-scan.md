# Admission by scan

Writers that ran ahead locked a full cluster up for good. With twelve chunks of 48 MB a scan on eight nodes of 384 MiB, 6 of 10 nights on release 0.11.0 stopped, 52 to 67% full, with status healthy.
Such a scan takes 76% of the cluster with its copies. Later scans could fill 64% of each node, and [the oldest](oldest-directory.md) had a fixed 20%. Nothing that has been written can be taken back.

A node whose own chunks were 50 times as large as the others' lost them to `ENOSPC`, in a cluster that was 40% full.

## Options

| Option | |
|---|---|
| A window of scans, with each later file held at its create | Not built. A paced writer would wait for the last scan's image although it needs room only slowly. An earlier try, whose code was not kept, held ingest for 3 to 30 s in a cluster that was not full |
| Reserve only what the oldest scan has yet to write | Not built. Its raw files are freed as it goes, so scans two ahead take that room, and the next scan no longer fits. That is how the earlier try could still lock up |
| One budget for the cluster, kept by the root | Not built. A write would wait for a grant, and a node that writes 1 GB/s overshoots any figure that it is told |
| Later scans get what is left beside a **whole** scan, judged on each node (kept) | No write waits for a message, and the limit is on bytes, so a paced writer never meets it |

The kept design has three parts.

- **The reserve** (data-logic `admission.rs`, node `reserve.rs`) lowers the limit of writers below the oldest scan's ranks. Second copies are not limited, since a close must not wait for admission, and they spread over the nodes that count them.
  The steps' shares stay: they still order the steps, and cover pipelines with no ruled directory.
- **Relief** now moves a node's own committed files too. A taker may fill to the share before that of the stalled writer's rank. With the old mark of 40%, 2 of 3 real nights still stopped at 54% full, with one node at 74% and no taker for its files.
  A writer that the reserve holds back moves none of its own, or it would fill the cluster with later scans after all.
- **Turns.** Four chunks that stall together at 70% of their size can neither move nor be freed. The largest goes on into the next share.

Own files do not move in a cluster of three. The gain there is a quarter at most, and how much depends on where the second copies happened to go.

A node looks at the scans only once it is a quarter full, because looking makes it follow whole directories. At first that was an eighth. By the sizes of the night on 500 machines, a third of them would then have begun to look just before each scan's end.

## In a model

`weir-sim/tests/room.rs` runs the real shares and admission under a model of files, with 6 to 12 nodes, random sizes, skews, speeds and late starts, and writers that go flat out. It has no catalog and no faults. The table counts the nights that stopped for good.

| The largest scan's part of the cluster | 20% | 40% | 50% | 60% | 70% | 80% |
|---|---|---|---|---|---|---|
| Shares alone, of 100 | 0 | 1 | 5 | 9 | 25 | 42 |
| With relief and turns, of 500 | 0 | 0 | 1 | 3 | 6 | 23 |
| With the reserve too, of 500 | 0 | 0 | 0 | 0 | 0 | 3 |

The first row also lacks the moving of second copies, which release 0.11.0 had. The last was counted with nodes that look at any fullness. The test repeats it up to 70% with the quarter.

## On real servers

These ran on a busy host with a build for debugging, so only the counts mean anything. Every byte was checked.

| Night | Release 0.11.0 | Now |
|---|---|---|
| Scans of 76% of the cluster, flat out | 4 of 10 end | 6 of 6 end, and 8 of 8 with nodes that look from an eighth |
| One node's chunks 50 times as large | 0 or 1 of 4 images | 4 of 4, in each of three nights |

## The next scan

Room for a whole scan was kept even beside an oldest one that lacked one chunk, so [that chunk stalled all later scans](bugs/one-missing-chunk-stops-later-scans.md).
Now the files of the next scan have a limit of their own: they leave four times the node's part of what the oldest still lacks. So do the scans after it, up to the first that lacks more than that.
A write learns that it is of such a scan only once it has stalled, as it learns that it is of the oldest.

Two more changes end a race. A scan is dated by its inputs, before its directory has a file. And a first step's writer waits once its node has taken an eighth of its room unjudged, for 0.2 s at most.

Each row adds to the one before, and counts the nights of 300 that stopped in the model. The last column has a chunk that never comes, in scans of 30%, and counts of 200 those that stop only for the reserve.

| The largest scan's part of the cluster | 70% | 80% | 110% | A missing chunk |
|---|---|---|---|---|
| Dated by inputs, with no limit for the next scan | 4 | 7 | 30 | 3 |
| A file that lacks room for its second copy gets a turn too | 0 | 3 | 19 | 3 |
| The next scan leaves four times what the oldest lacks (twice: 2, 4, 24, 1) | 2 | 3 | 22 | 0 |
| An input that is alone may take the last step's room | 0 | 2 | 16 | 0 |

Nearly every night that stopped had room to spare on most nodes, and lacked the last few percent for one large chunk. Letting takers fill a share further, and giving turns unconditionally, gained one or two nights each, and were left out.
Later scans' least room went from an eighth of a node to a 32nd. Attempts of `weir work` get turns now: they had none, since their files commit at their exit.

| With all that, of 500 | 80% | 90% | 100% | 125% |
|---|---|---|---|---|
| Without the reserve | 1 | 13 | 25 | 84 |
| With it | 0 | 6 | 12 | 47 |

So the turns now do most of the work in the model, and the reserve halves what is left. [On other seeds](bugs/scans-that-fit-can-gridlock.md) it gains nothing up to 80%, and a few nights stop at 70%.

## The test that hung

The first test of the reserve, on three nodes, hung in one run of about eight. A late judgement had been blamed, by reading. That was wrong: calibrators that started only once the cluster was full did not hang it in 5 runs, nor did 86 runs on a busy host. With the whole cluster on one core, one of the first 23 did.

The late writer's node was the emptiest, so it had been given nearly every second copy, which the reserve does not limit. The scan's last member then stalled there, 1.5 MiB short, and nothing could move to the other two.
It got no turn, for two reasons. A committed input of its scan might be freed first, but that was its own. And it was alone, so it was kept out of the last step's room.

After 3 s, such inputs are now taken to wait for the files that are stuck, and the member gets its turn. In the model that also takes the last row to 0, 2, 9 and 28.
`memory full::the_last_member_gets_the_last_steps_room…` forces that order, and the first test is back as it was.

## A scan that cannot fit

An estimate [must refuse no write](bugs/estimate-refuses-a-scan-that-fits.md), and a refusal would not help: the directory would never fire, and keep its room. So the estimate goes to `weir status` and the log, as soon as a node is a quarter full.

## What is left

- **A growing file cannot leave its home.** The home seals it, serves it, and sends it again when a second is lost, so giving up its start needs a file whose extents have holders of their own. That was not begun.
- **A scan that fits only if its chunks are taken one after another** does not always drain.
- Behind a scan that never fires, the next has only the steps' shares, until four later ones have been read. In the model, 83 of 200 flat-out nights with scans of 25% then stop, with or without the reserve. A `deadline` ends that.
- A scan far larger than any before it is judged too late, if later ones have begun.
- The reserve covers files' bytes. The heap's limits are still separate.
