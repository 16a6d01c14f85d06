# What a lock protects

## The problem

The manual said that locks hold within one node, and that this does no harm because only one node writes a file. To check that,
three processes each added 1 to a counter 30 times under `flock`. Nobody got an error. These are single runs, at 3a4dabe and after:

| The lock is on | Nodes | Before | After |
|---|---|---|---|
| The counter, opened `r+` | One | 73 | 90 |
| The counter, opened `r+` | Three | 42 | 90 |
| A lock file | One | 90 | 90 |
| A lock file | Three | 34 | 90 |

The loss on one node was the surprise. A program opens the file and then waits for the lock, so its handle is on the generation before
the last holder's. It read that, and its write went into a copy of the newest.

## Options

These were reasoned. The last was built.

| Option | Against it |
|---|---|
| Refuse locks | HDF5, casacore and SQLite stop working |
| Every lock in the catalog | HDF5 takes a shared lock at each `open`, which would double a file's log entries. A rewrite would also be refused while an old generation is read, after `O_TRUNC` had emptied it |
| One lock a file for each node | Ranges that stand for different things would block each other |
| A queue in the catalog | It is fair, but an owner that widens its lock queues behind those who wait for it |
| Exclusive locks in the catalog, by range, with waiters asking again (chosen) | Two log entries a lock. It is not fair, and shared locks stay local |

## Moving a handle

Only a handle that may write moves, and only at its first lock. Moving at every exclusive lock was the first plan. SQLite checks its
cache under a shared lock and then takes an exclusive one, so that would have mixed two generations' pages. A later exclusive lock on a
file that has been rewritten is refused instead, which SQLite takes for "busy".

## A lost holder

A retired node's locks are freed with its growing files. Its programs may wake up later and believe that they hold them, so the task that
took the lock is failed, with every file that it closes afterwards.
