# Closed files that wait for their task

Under `"exit"`, the default, a file grows until its task ends. A zarr store of 80,000 chunks took 700 MiB on a node of 128. The first mend was to refuse creates past 22,528.

Figures are single runs of an optimised debug build on a busy host: one task, 80,000 files of 8 bytes, five nodes of 128 MiB. 224 MiB is allowed.

## Where 4.5 KB went

`heaptrack`, at 20,000 files. No one record was the cause.

| Bytes a file | |
|---|---|
| 1,950 | The mount: the growing file with its channel, and the named file with its locks |
| 1,450 | The data plane: the file, its writer, and the push to its second |
| 470 | The store |
| 350 | The catalog, its view, and the list of copies |

| Option | Against it |
|---|---|
| Trim each record | Counted, not built: about 3.2 KB would be left |
| Start no second copy until the commit | It saves 650 bytes, and `weir accept` would find nothing after the node's loss |
| Commit early | A commit is never revoked, and the task may yet fail |
| **Lay a closed file to rest, in the mount and in the data plane** | Built |

A resting file keeps its path, its bytes, its task and where its second copy went. Any use wakes it. It hears no news, since telling 80,000 files of their task's end
would wake them all at once: the task wakes 256 at a time, and each asks what it has missed. Files rest only once a sixteenth of the node's allowance is awake, so an ordinary night never meets this.
The price is that a file which has rested is sent to its second again. One that was synced does not rest, since that would drop confirmed bytes for a moment.

## The result: still a miss

| With the limit lifted | Peak while they grow, MiB | Peak as they commit |
|---|---|---|
| Resting, with a quarter of the allowance awake | 256 | 284 |
| A sixteenth awake, their states shared, and each size reported once | 213 | 258 |
| The same with `MALLOC_ARENA_MAX=2`, not adopted | under 221 | 232 |

The limit now lets in 53,000 such files, which peak at 203 MiB. 80,000 get `ENOSPC` on such a node, and by the same sum need 220 MiB.

Two wrong guesses. The arena's 73 MiB looked like room set aside for more writes, and was the room that it gives up for the heap. And the cost looked even, but 30 MiB came at once near 57,344 files, where
several hash tables double together. What is left is those tables, the store's record, and free chunks that one thread's heap cannot lend to another's.
