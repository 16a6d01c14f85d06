# Asserting the core's invariants

## The problem

The core had no assertion outside its tests. The simulator's checker sees only answers and views, so a count or an index that had drifted showed late or never. Such a drift is worse than it looks:
a replica that starts from a snapshot builds its indexes afresh, and would then apply the log differently from the others.

## The options

| Option | For | Against |
|---|---|---|
| Assert everything always, as TigerBeetle does | A wrong state stops at once | A panic aborts the server with its mount and its copies in memory. Every voter applies the same entry, and does so again when it restarts, so one bad entry would stop five nodes for good |
| `debug_assert!` | It is the usual way | `weir-sim garble` demands that damaged messages and logs cause no panic, and runs in a debug build. A release build of the simulator would check nothing |
| A field of `Config` (chosen) | Each driver chooses | One branch for each command and each changed entry |

So there are two kinds.

- A plain `assert!` states what the code makes true whatever it is sent and whatever its disk holds. Versions never go back, no promise leaves ahead of an earlier write, a lease is shorter than the timeout,
  and no command is left half done. Each takes constant time.
- The `invariants` modules run under `Config::checks_invariants`, which debug servers and the simulator set. Each change of an entry is checked: a commit has two nodes, and neither it nor a failure is taken back.
  Every 64th command, a state of up to 32 KiB is gone through. A shard is stored, read back and compared with itself, and the root's counts, fences and queues must agree with its tasks.

## What they cost

At first the whole state was checked after every command, up to 128 KiB. That is quadratic: an unoptimised server with 600 files was held up for 17 s, and nine tests ran out of time or were stopped. They pass at the present pace.

Sixty nights, at `opt-level = 1` on eight quiet cores, took 12.5, 11.5 and 10.1 s of processor time with the checks, and 11.5, 10.3 and 10.6 s without, in turn.

## What they found

With the whole state checked after every command, 500 nights, 300 runs of the reference model and the scenarios broke no invariant. Nor did about 270 tests of real clusters, among them the upgrades from every stored format.

Writing one down did find a bug: [a re-formed shard refused a change that it had made](bugs/re-formed-shard-refuses-what-it-has-done.md). None of those runs met it.
