# The overflow, and room for repairs

## The problem

One dead calibration node kept a scan from firing, so nothing was freed. On 20 nodes with 64 MiB each of memory and spill, 16 writers of a 5 MB chunk a second
stopped for good after 173 of 480 chunks. The nodes were 51 to 67% full, and repairs were refused.

## Where a moved file lives

| Option | For | Against |
|---|---|---|
| A third tier of each node's store | Takes files that grow. The catalog does not change | Both holders write it, it is lost with them, and each death copies it again |
| Holders keep a stub that points to a shared file | One copy | A node that cannot see the folder passes for a holder, and stubs need repair |
| The catalog lists the file in place of its holders | One copy, no repair, read from any node | Only for files that no longer change |

These were weighed, not measured. The last was built, with the first as the fallback for what must stay on a node. A reader opens the file as a blob whose extents are all on
disk, so read-ahead, caching and checksums are the spill's. It costs one query of the catalog for each open.

## What keeps it safe

- A file is written as a draft, synced, renamed and only then listed. Its name has its writer and a random number, so none is ever overwritten.
- A sweep first deleted any unlisted file of a retired writer. On paper that loses data: after a rename, a shard that has not heard of the retirement may still list the
  file, and a re-formed shard may have forgotten that it did. Now only drafts go, and a finished orphan is checked and listed.
- Files lie in a numbered folder, which tells a missing file (an error) from a missing disk (a wait). A node writes there only once most members have logged the same number.
  The root is made only by a server that has never seen one, while the catalog lists nothing there. That is what lets a discarded cluster go on after its folder was deleted.
- A spill marks its extents with a ticket, for which saving waits. Parts use a flag of their own, so a hung write does not hold up the saving in `weir down`.

The simulator's scenario at first missed one of its planted bugs, a sweep that deletes renamed files: all its directories had landed in one shard.

## Repairs without an overflow

Repairs had the first step's share and a 32nd more, since the rest is what lets later steps free files. Giving them all of it would stop a cluster from draining. Now they may
borrow half, and the shares in between rise so that each keeps about half of its own room. A second copy that a commit or `fsync` has awaited for 5 s may borrow too.
The wait keeps a cluster that is merely busy from spending that room. A pipeline of one step has none to lend.

## Measured

The night above, once each, on a machine that was busy with other work. Two more nodes were killed after it.

| | Chunks written | Longest write | Files short of a copy after each of the three deaths |
|---|---|---|---|
| Before | 173 of 480 | For ever | 1, 7, 23 |
| With borrowing | 180 | For ever | 3, 0, 0; the last two within 1.9 s. The first was read just as the stalled tasks were killed |
| With an overflow | 480 | 51 ms | 0, 0, 0; the last two within 1.3 s |

The overflow then held 363 files, with 1.8 GB. No server had more than 89 MiB resident. It was a local disk: NFS and Lustre have not been tried.
