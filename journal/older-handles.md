# Handles that are older than a change

## The problem

A read-only handle stayed on its generation unless a lock moved it. So `while read …; do … >> list; done < list` read 1 line where a disk gives 3, with status 0.
Even under a lock, an older handle missed what its task had stored in a mapping and not synced, and kept the old bytes of a file that another node had moved and changed.

The rule is now: once a task has changed a file, or has taken a lock after another changed it, its older handles give the new bytes or `ESTALE`.

## Writes

When a handle joins a growing generation, its task's read-only handles on that file move there too. That needs a node id that no other task's reader has, since the kernel keeps
pages and a size for each id. Readers of a file of up to 64 MiB have one each. Any other handle is left behind, and gets `ESTALE`.

They move after the generation has started, so a write that is refused costs no reader anything.

## Mappings

The kernel sends no request for a store into a page that it has, nor for a read of one.

| Option | Outcome |
|---|---|
| Ask before each cached read (`FUSE_AUTO_INVAL_DATA`), or one node id for both | Both were [built earlier, and undone](bugs/older-handle-misses-an-unsynced-page.md) |
| Leave the older handles behind at a read-write handle's first page | Built, with `EINVAL` for a page that a newer handle asks for. Four tests of `handles` failed. The random calls under a lock, which `msync` every change and had always matched a disk, found a failure in four turns: `pread`, `pread`, a store, and `sendfile` through the first handle |
| **Keep each page under one of the two ids** | Built. Those four pass with the new bytes, and no test had to change |

Before the mapping gets a page, the reader's id drops it. Before the reader gets it, the mapping's id writes it back and drops it. So the next use on either side is a request.

Each request holds its own pages locked, so two can wait for each other. A request that finds the other id waiting goes on after 20 ms, and its drop follows.
A reader whose write-back has not come in 10 s, as beside a truncation, gets `ESTALE`.

One instruction that copies from one mapping to the same page of the other would fault for ever. So after 1,024 returns with no `msync` and no page further on, the reader is left behind, unless
`/proc` shows that the mapping is read-only, as LMDB's is. That count only ever adds an error.

**Cost.** A page that both use in turn costs two requests each time, and 20 ms if it has changed. A task that reads through its read-write handle pays nothing. None of this was measured.

## Moved files

A lock followed only the locked file to its new name. It now follows all of its task's open files. A follower of a rotated log that still grows then gets `ESTALE` after an unrelated lock.
That had been tried and undone for this reason. But the kernel does not say what a lock guards, and the other choice is old bytes with status 0.
