# What a lock protects

## The problem

A handle stays on the generation that it opened, and another task's file is invisible until it commits. Programs that share files under
locks expect the opposite. Nobody got an error in any of these single runs:

| Tasks | Expected | At 3a4dabe | At f69eea6 |
|---|---|---|---|
| Three add 1 to a counter 30 times under `flock`, on one node | 90 | 73 | 90 |
| The same on three nodes | 90 | 42 | 90 |
| The same with a lock file, on three nodes | 90 | 34 | 90 |
| Two set a row each of a casacore table, in turns, on one node or two | both rows | | one row |
| Two insert 60 rows each into SQLite | 120 | | 60 |
| One reads two files under a shared lock while another node updates both | both old or both new | | one of each |

The first repair moved only the locked handle, only at its first lock, and logged only exclusive locks. That was too narrow three times
over. casacore locks `table.lock` and writes `table.f0`. SQLite with a write-ahead log locks `-shm` and writes two other files. And
because shared locks were local, a handle could not safely move between a shared lock and the exclusive one that followed it.

## Between nodes

These were reasoned. The last was built.

| Option | Against it |
|---|---|
| Refuse locks | HDF5, casacore and SQLite stop working |
| Only exclusive locks in the catalog (f69eea6) | A shared lock protects nothing. We had accepted that to spare HDF5's readers two log entries a file |
| One lock a file for each node | Ranges that stand for different things would block each other |
| A queue in the catalog | It is fair, but an owner that widens its lock queues behind those who wait for it |
| Every lock in the catalog, by range, with waiters asking again | Two log entries a lock, and it is not fair |

A lock is not granted while a file that it may guard grows on another node, since those bytes cannot be read here. The waiter holds nothing
meanwhile. After 10 s it gets `EBUSY`: the other task may be waiting for it at a barrier, and an error is better than a hang.

That limit does not cover a holder that opens such a file read-only, and waits in `open` while the writer waits for the lock. A limit there would
also hit HDF5 programs that hold one file and rightly wait for another. So held and wanted locks are part of the search for circles.

That search misses a writer that polls. SQLite calls `stat` on the journal under a shared lock, while the journal's writer on another node keeps
trying for the exclusive one. A test that had passed once met this, and was still running after 60 s. Such a `stat` now gets `EBUSY` after 2 s.

A lock that must not wait still tries for half a second, because an unlock is logged after it returns. HDF5 calls `fstat` and then
locks, so a lock that was granted late gave it a file of another size. Such a `flock` is now refused if the file changed while it was held.

That refusal once covered `fcntl` locks too, and so did the half second's limit on waiting for another node's commit. On a loaded machine a test of casacore then failed now and then: the
lock was free, but its last holder's Python took longer than that to exit. casacore answers a refusal by writing to its lock file, which got `ESTALE`. A free lock now waits the full 10 s.

## Which handles move

The kernel does not say what a lock guards.

| Option | Against it |
|---|---|
| Every read-write handle on a node sees the newest bytes | gfortran opens its inputs read-write. It would meet the end of a file that is not committed |
| Move only the locked handle (f69eea6) | The table above |
| Move a task's handles at each lock, and at no other time | A checkpoint in SQLite, or a holder of another range, writes while this task holds its lock |
| Move them at each lock, and from then on to each generation that starts here (chosen) | A lock moves files that it has nothing to do with, as a disk would |

Listed readers are left out, since a rule promises them committed bytes.

At first only the handles beside the lock moved, and read-write ones in directories with no lock of their own. A reader with a lock file in
another directory went on reading old bytes, with status 0. These were reasoned:

| Option | Against it |
|---|---|
| Check every handle at every lock | A task that opens 1,600 tables asks about 1,600 directories at each of 5,000 locks |
| Also leave out only directories with a lock of their own | HDF5 locks whatever it reads, so its files would never be checked |
| Check a handle at its next read | Reads from the page cache and from rings never reach the server |
| **Check all, but only if the locked file has had a rival lock since the last such check** | A little state in each shard |

A lock orders its holder only after those whose locks clash with it. So each shard notes the version of the last unlock, in 1,021 slots that inodes share, and
a grant carries it. Tables that are only read have no rivals, and a shared slot costs one needless check.

A handle that cannot move ends in an error. A write is refused if its handle has read an older generation, and a mapped page is refused if the
file was written through another node id since the kernel cached it.

A read-only handle usually has a node id that all readers of its generation share, with their page cache, so it cannot move. Refusing
its lock was the first plan, but `flock FILE COMMAND` opens the file read-only and never reads it. So the lock is granted, and the
handle's reads fail. Once a node has seen a file locked, it gives read-only handles ids of their own.

## Opening what another task has written under a lock

Waiting for the commit while holding the lock deadlocks under `"exit"`. Letting every lock holder see growing files is wrong too: HDF5
holds a shared `flock` on whatever it reads. So each growing file remembers the locks that its writers held, and only their holders see it.

SQLite calls `stat` on a database before it can lock it. A file that has had an `fcntl` lock on its node therefore shows its real size there.

## Joining

An `open` with `O_RDWR` used to wait for the commit, so two ranks deadlocked at their first barrier. It now never waits, except for a listed
reader. A task of a writing step, or one that uses locks, sees the growing bytes. Any other may be gfortran, so its reads wait until it writes.

## Moving a handle too far

Four tasks on three nodes loaded keys into one LMDB database, and lost some with status 0 in 5 of 192 runs. LMDB holds only a shared lock, and its mutex is in a mapping, so across nodes it should have had an error.
Reading the code gave three ways past the check that a handle has not read an older generation. Which of them LMDB took was not traced.

- Another task's write on the node moved a tracking handle past a generation that it had never seen. It now stays behind.
- A lock moved a handle and left its mapped pages old, and only their write-back was refused. The pages are now dropped, and its first write is refused too.
- A second descriptor, which had read nothing, wrote. The check now covers the task's other read-write handles on the file.

Then none of 192 runs lost a key, and 32 ended in an error where 23 had.

The count of other writers' changes was the difference of two atomics. Pages written back on several threads could see one raised and not the other, and a lone task got `ESTALE`. No test had met it. A benchmark
on an idle machine died with that message's beginning in two of three rounds, and eight threads that call `msync` failed 8 times of 8. The two are now under one mutex.

## Directories

`flock DIR COMMAND` gave the lock to two nodes at once: FUSE has no hook for a directory's locks. Refusing it in the library would have broken tasks on one node, where it was right.
So the library lets the kernel order that node's holders, and then passes the call on by `ioctl`. A server cannot see or refuse such a lock from a program without the library.

## A lost holder

A retired node's locks are freed with its growing files, and its programs may wake up believing that they hold them. Failing each file that
they closed afterwards was not enough: a `bytes` rule commits before the close, a rename needs none, and `O_TRUNC` had already
hidden the next holder's version. Now every use of a name is refused, also to the children of a holder outside `weir run`.
