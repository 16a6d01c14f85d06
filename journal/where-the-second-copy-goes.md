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
