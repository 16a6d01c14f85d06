# Where the second copy goes

## The problem

Every byte must reach a second node before its file commits, and its reader's node before it is read.
If those differ, it crosses the network twice. Between real machines the network is the limit, so
this ratio sets the speed of a night.

## What was built and measured

`weir bench night --scans 32 --no-encryption` reports the bytes that servers sent for each byte that
programs wrote. The 12-node runs add `--writers 6 --calibrators 6 --chunk 3MB --pace 30MB`. One run each.
The machine was overloaded, which says nothing good about times but only makes these ratios worse.

| Design | 5 nodes, paced | flat out | 12 nodes, paced | flat out |
|---|---|---|---|---|
| A lightly loaded node, chosen at create (commit `845d3d3`) | 1.62 | 1.60 | 1.85 | 1.86 |
| The node of a reader that opens the file while it grows (commit `3d58383`) | 1.19 | 1.43 | 1.27 | 1.33 |
| That, with waiting directories and series (kept) | 1.05 | 1.08 | 1.05 | 1.11 |

Choosing at create tends to 2 as the cluster grows. Its one merit is that the copy starts with the first
byte. The kept design waits for a reader for up to 100 ms or 16 MiB, which a close may then have to send.

## Why the simple form was not enough

The guess was that offers from readers would give about 1.0. They miss two kinds of reader.

**Imaging opens nothing until its directory fires**, by when every file is committed. So a node whose
program is blocked listing a directory now offers itself for the files that grow in it. This is bounded
in two ways, both reasoned and not measured. It makes no offers while more than 16 files grow, or one
node's network would hold back hundreds of writers' closes. It stops after 4 refusals, or 300 nodes waiting
on a directory would each call the home of every file.

**A calibrator that lags opens files that are already committed.** But it tends to take its files from the
same writer. A home now remembers which node was first to open each file of a task. Once the same node has
been so twice running, that task's files go there from their first byte. The benchmark flatters this,
since each of its calibrators follows one writer. With readers that pick files at random, the habit never
forms, and the copy goes to any node that has read from this home lately.

The night's figures hid a fault in this, which a test with three lagging readers found: half of the opens of a
committed file go to its second holder, and the home never heard of them. The second now tells it.

## Moving a copy that has started

If a reader turns up after another node was chosen, the copy moves to it. That costs what was already
sent, and saves sending the rest twice, so it always wins on bytes. It can lose on time, so a file that is
being closed moves only if under half of it has gone. If an `fsync` was answered, the old node keeps its part.

## When the network is the limit

On six capped machines the whole night had sent each byte 1.14 times and taken 1.66 times as long as the network was thought to need.
`bench/capped-night.sh` makes the same night in network namespaces, and shows each link. The guess had been idle links. In fact the
readers' links were 84% full on the way *in*, and ingest's were empty. A reader's node takes in its share of the raw bytes, and also
the calibrated ones that it images but did not write: with three such nodes, 1⅔ times as much. That is the earlier ratio, which so was
probably taken against a bound that no design could reach. The script prints the true one. Against that there were two real wastes:

- An imaging task that lags is not yet waiting on the directory, so the copy went to any reader and was fetched again.
- A file that is imaged where it was calibrated sent its copy to another reader, through the one kind of link that was full.

Six hosts of 1,000 Mbit/s and 1.6 GB, one run each. The least time is 7.2 to 7.4 s.

| Design | Night, s | Readers' links, in | Sent for each written |
|---|---|---|---|
| Waiting directories and series (commit `da61ac0`) | 11.6 | 84% | 1.12 |
| With expected directories, and spare copies kept from readers (kept) | 10.4 | 72% | 1.01 |
| The same with `TCP_NOTSENT_LOWAT` of 128 KiB, so that messages wait less behind bytes | 10.5 | 74% | 1.01 |
| Every calibrated copy to an ingest node, and imaging fetches (a throwaway patch) | 8.9 | 84% | 1.34 |
| The kept design with 18 calibration tasks in place of 6 | 8.4 | 93% | 1.005 |

**Expected directories.** A task that has listed `scan02` and `scan05` tells the nodes that wrote them that it expects the next eight
of that stride. It names them by a hash of their paths, so they need not exist, and no view is opened for them. A guess is weaker than
an offer: a reader that is really waiting still takes the copy. A task whose stride changes stops guessing until it repeats.

**Why 72%.** A `close` waits for its second copy. With as many calibration tasks as writers they all work on one scan, so they all wait
for one imaging node's link while the other two idle. With three scans under way the links fill. Sending the copies elsewhere frees the
closes and is 15% sooner here, but sends a third more, and that gain needs ingest nodes with idle links and spare memory. It was not
kept. Making raw bytes yield to calibrated ones does it with no more bytes: see [sharing a full network](sharing-a-full-network.md).

## Fetching ahead

A task that opens a listed directory's members in order has the next ones opened and fetched: two more for each that it has opened,
up to 64 and a 32nd of memory. One that takes a member here and there never starts it. Fetching everything while the directory is
awaited was the other way (reasoned). It would send each file to every one of 300 nodes that wait and then read one file each.

| A Python reader on a node with no copy, over loopback, s | Before | After |
|---|---|---|
| 1,000 files of 64 KiB | 0.94, 0.89, 0.87 | 0.73, 0.51, 0.64 |
| 32 files of 8 MiB | 0.34, 0.33, 0.31 | 0.28, 0.24, 0.24 |

The gain is one round trip a file, so it should be far larger between machines. That was not measured.
