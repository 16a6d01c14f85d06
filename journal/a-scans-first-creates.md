# A scan's first creates

**The writers of one node fetched their names from the leader one after another, under the kernel's lock on the folder.** They now do so side by side.

## How it showed

In the `rapid` night, a writer's `mkdir` and create took 47 to 62 ms with 10, 20 or 50 hosts. The simulator plays the same calls in 2 to 6 ms at a round trip of 0.1 ms, so no timer in the protocol was to blame.
A log of one host's kernel requests showed its eight `LOOKUP`s in a row. Each took 1 to 5 ms, and no `OPEN` came before the last had ended.

An `open` with `O_CREAT` holds the folder's lock through its lookup, and a [partial view](what-a-node-hears.md) needs a round trip for each new name. The library avoids that by announcing the create first, with no lock held.
But a careful program tries the create, gets `ENOENT`, makes the folder, and tries again. The library took the first refusal to mean that the process was alone, and announced nothing for 50 ms.
So it was silent in just the call that it was made for. On a large cluster each of those round trips ends at a leader that is in the middle of a burst.

## What was changed

| Change | Its own gain |
|---|---|
| An announcement whose folder is missing gets `ENOENT`, after which the library announces the next create too | Up to one round trip less for each other writer on the node. In the same log, most lookups under the lock then took 0.1 ms. A test counts the announcements |
| An announcement sends for its name along with the task's first sync. So does the early look that serves programs without the library | One round trip, by reading the code |
| A node that loses the race for `mkdir` syncs while it waits for the winner, and not afterwards | On 50 simulated nodes with a round trip of 3 ms, three scans' median `mkdir` and create fell from 42, 35 and 34 ms to 39, 30 and 28 |

The last is safe because whatever a view shows after a sync was true at some moment of the call. On 50 real servers the three together took the median from 70 to 76 ms down to 55 to 60, [in three nights each](where-bursts-stand.md).

## What is left

A loser still waits for about ten round trips: its turn, the winner's two changes, the push, a sync of the new folder, and the create.

Each task syncs each new folder once. Syncs are 2.4 of the 8 requests that a chunk makes of the catalog. A create could do without, since the log judges it anyway.
But all looks share one path, and a program that waits for a flag and then reads another folder gains from that first sync. It was left alone.
