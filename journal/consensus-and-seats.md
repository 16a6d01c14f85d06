# Raft library, and who may vote after a restart

Everything here was reasoned from the libraries' source before any of it ran. The simulator is what tests it.

## The problem

Two demands pull against each other. A node that returns with an old or empty disk must catch up before it votes. And
`weir down` followed by `weir up`, or a power cut, restarts every voter at once, so somebody has to trust a disk.

## Library

| Option | For | Against |
|---|---|---|
| `raft` 0.7 | No I/O, so the simulator can run it unchanged | Last released in 2023; pulls in protobuf 2, whose parser has a known flaw |
| `openraft` 0.10 | Maintained | Owns its tasks and timers; a seeded simulator would need a deterministic async runtime under it |

We took `raft`, behind `weir-core/src/consensus`. Its messages and entries are copied field by field into weir's own
types, so the protobuf parser never sees a peer's or a disk's bytes. Three things in its source shaped the wrapper:

- It draws election timeouts from the thread's generator. We overwrite the value before every tick.
- `Storage::snapshot` is called where the state machine is out of reach. We answer "try again", build the snapshot, and ping.
- A heartbeat whose commit index is past the follower's log panics. That is exactly what a rolled-back disk produces, so we
  check first, and give up the seat.

## Options for a restarted voter

1. **Plain Raft: keep the id, trust the log.** Restarts are free. But a disk restored from a backup looks the same as a good
   one, and its owner can vote away entries that it once acknowledged.
2. **Always join under a new id.** Safe with any disk. But when a majority restarts there is no leader to admit anyone, so it
   needs a second, hand-written election among disks.
3. **A boot counter on the disk, checked by the root group.** It misses a copy taken during the same boot, which is the usual
   kind of backup.
4. **Dormant seats (chosen).** A seat found on disk stays silent for as long as it hears a leader, and for 1.5 s more. A
   leader that has a quorum without it replaces it with a new seat, named after the new incarnation. With no leader, it wakes,
   and plain Raft takes over.

Option 4 is option 2 whenever that is possible, and option 1 only when nothing else could make progress. It costs 1.5 s on a
start of most of a cluster, and [less when all voters start](small-files.md#commands). What it cannot cover is an old disk together with the loss of the rest of that quorum: no protocol can
tell that from a good disk, other than by waiting for ever.

## Leases

Commits do not depend on leases at all: a shard refuses any incarnation below its floor, in log order. Leases only stop a
cut-off node from answering from its views.

- A first draft counted a node as alive whenever its heartbeat arrived. Under a one-way partition that node would have had no
  lease, and so done nothing, and never been retired, so its readers would have hung. Heartbeats now say how long their sender
  has been deaf, and the leader subtracts it.
- A new root leader that waits a whole timeout misses "the timeout plus 1 s" whenever the silent node was the old leader. So a
  lease is 0.6 of the timeout, and a new leader starts everybody's clock at 0.2.
- A leader that was itself paused would find everybody silent. It adds the gap between its own ticks back.

## Since then

A dormant seat now compares logs before it wakes: see [old disks](old-disks.md).
