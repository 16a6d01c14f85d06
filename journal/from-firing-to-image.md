# From the firing to the image

## The problem

With [files opened ahead](opening-ahead.md), an idle cluster read a scan at nearly the speed of tmpfs. On the night of real scans, one thread still took 0.8 s from the firing to the image, against 0.09 on tmpfs.
The goal is 1.5 times tmpfs. We had guessed that the imager waited for a core, or for the few files that were not on its shelf.

Throwaway timestamps in the server and the imager gave this, in ms after the last close. It is one night's three serial scans, of 6 s each, on eight cores.

| | |
|---|---|
| Calibration's last end-of-file | 350 to 510 |
| The firing, within 20 ms of the last commit reaching the imager's node | 500 to 760 |
| The listing has been read | 20 to 50 later |
| The last file is on the shelf | 360 to 780 after the firing |
| The last file has been read | 1,080 to 1,220 after the firing, of which 670 to 890 were in `read` |
| The image has been closed | 6 to 10 later |

So both guesses were wrong, or small: the time went in `read`, on files that had been taken. Gathering cost nothing, as the bytes were there within a few ms of each commit.

## The kernel had no size for half of the files

`perf record -e fuse:fuse_request_send` showed two GETATTRs for about every other file. Linux throws away the attributes in a LOOKUP's answer if it has evicted *any* of the mount's inodes during that request
(`evict_ctr` in `fuse_change_attributes_common`). An idle mount evicts none, and the night evicts thousands a second. A read that meets the end of such a file asks for the size, and weir's answers to GETATTR are not kept.

| Option | Verdict |
|---|---|
| The holder calls `fstat`, and only its answer is kept | Chosen. It is a request only for those files, off the reader's path, and under the same check as the holder's LOOKUP |
| The kernel keeps every GETATTR of a committed file | Reasoned. That request is how a handle that has been left behind gets its error, and another's `fstat` would hide it |
| The reader's listing carries the attributes | Reasoned. It would miss the files that are opened after it |

## The shelf was late

The holder's requests stood in the kernel's one queue behind those of 800 tasks that were creating the next scan's files. The task that orders files stood behind the same crowd twice, in the runtime and at the core's mutex.
An imager that meets a file which is not on the shelf yet sends four requests through that queue.

- One turn at the mutex now orders all the files that are ready.
- Shelves have a thread of their own, and a holder has 64 opens under way in place of 16.
- While a node has a holder, only two threads work on other tasks' LOOKUP, OPEN, CREATE and MKDIR (mount `fuse/backlog.rs`). The rest keep the kernel's queue short. We hoped that this would hasten commits too. It did not.
- The library asks for its shelf in `closedir`, and no longer after two opens.

A view that had lapsed, as after three seconds without its leader, ended the session, and the scan's files were then opened only after the listing. Now all files are withdrawn, the way to the directory is checked again, and the shelf is filled afresh.
This was found by reading, and was not timed.

## Each change

`weir bench night --only scans --scan-rounds 1 --scan-seconds 3` on 32 idle cores, with one release build and a switch for each change, three nights each in turn. Each cell is the median and range of nine serial scans, in ms.
The machine waited for its host for minutes during the third round of the first two rows, which gave their worst figures.

| | Firing to image | Last close to image | Files opened through the mount |
|---|---|---|---|
| No opening ahead | 1,406 (1,271 to 10,253) | 1,673 (1,526 to 10,738) | 1,600 |
| Opening ahead, with orders in batches | 817 (765 to 2,038) | 1,072 (1,015 to 2,713) | 2 to 21 |
| And the holder's `fstat` | 223 (145 to 255) | 500 (204 to 633) | 2 to 22 |
| That, and a thread for shelves | 239 (135 to 478) | 521 (428 to 948) | 2 to 28 |
| That, and 64 opens | 197 (150 to 265) | 488 (426 to 658) | 2 to 13 |
| That, and the backlog | 193 (156 to 228) | 497 (373 to 783) | 2 to 8 |
| All of them (kept) | 156 (143 to 320) | 451 (317 to 699) | 2 to 5 |

Only the first two steps are beyond doubt. The thread gains nothing by itself, and was kept because the three together had the shelf full within 41 ms of the firing in all nine scans.

Two changes were timed only on eight cores, in single nights. Batches took 830 to 1,280 ms down to 400 to 740. After `closedir`, some scans open no file through the mount, but its gain was lost in the noise.

Of the 156 ms, about 115 are the imager's own CPU time, and 15 the listing. The slowest scans waited up to 185 ms for the image's own create, behind the next scan's.
Two thirds of the time from the last close now come before the firing.

## The whole night

The same command on 32 idle cores, with two release builds in turn. The later one also has announced creates, and other changes to a burst of commits. Each cell has three nights, in their order.

| | 5c2ae534 | 08d6fed3 |
|---|---|---|
| Last close to the image, s: listed | 1.12, 1.11, 1.08 | 0.62, 0.63, 0.32 |
| Sorted | 1.11, 1.08, 1.10 | 0.59, 0.57, 0.50 |
| Shuffled | 1.41, 1.15, 1.22 | 0.48, 0.52, 0.42 |
| Pool | 0.71, 0.76, 0.72 | 0.43, 0.56, 0.47 |
| Last close to the firing, s: listed | 0.24, 0.30, 0.32 | 0.28, 0.30, 0.18 |
| Sorted | 0.34, 0.35, 0.32 | 0.27, 0.33, 0.17 |
| Shuffled | 0.37, 0.31, 0.38 | 0.32, 0.37, 0.28 |
| Pool | 0.44, 0.60, 0.46 | 0.35, 0.50, 0.43 |
| Firing to image, times tmpfs: listed | 11.2, 10.8, 10.1 | 4.4, 4.4, 1.8 |
| Sorted | 11.0, 10.9, 11.5 | 4.8, 3.7, 5.0 |
| Shuffled | 14.8, 12.8, 12.2 | 2.3, 2.3, 2.2 |
| Pool | 19.0, 12.1, 17.5 | 6.5, 5.0, 3.2 |
| Longest create, s | 2.51, 2.23, 2.54 | 0.67, 0.86, 0.69 |
| Close to end-of-file, ms: p50 | 141, 120, 148 | 128, 141, 112 |
| p99 | 271, 287, 267 | 236, 349, 275 |
| CPU time, times staged | 12.3, 10.8, 11.6 | 7.5, 7.7, 7.8 |
| Bytes sent for each written | 1.01, 1.01, 1.01 | 1.01, 1.02, 1.01 |

**Both goals are still missed.** Four of the nine serial scans took 0.14 to 0.16 s from the firing, as above, and five took 0.24 to 0.34 s. Those were not traced.
The likely cause is the image's own create, since the next scan's creates now reach the log sooner.

## Other programs

Three otherwise idle nodes on eight cores of a busy host, with 1,200 files of 1 to 201 KB read in a shuffled order and every byte checked. Times are in ms from the firing, for three runs in turn.

| | tmpfs | 5c2ae534 | With these changes |
|---|---|---|---|
| C, with `fopen` | 49, 43, 61 | 70, 77, 69 | 71, 60, 75 |
| Python, with relative paths | 52, 54, 71 | 107, 134, 169 | 146, 151, 159 |
| A static program | 41, 38, 47 | 275, 328, 309 | 275, 337, 293 |

An idle mount gains nothing, as expected. Python's median is worse, within the old range. It sends no request for a file, so its time goes inside its own process. That was not traced.

## What it costs

Each server has one more thread, and a session borrows 2 MiB in place of one. While there is a holder, other tasks' opens use two cores of their node at most. That was not timed apart from this night.

## What was not built

A program without the library still sends four requests a file. Two would need the kernel to remember directories' names, and so [a logged grant that renames recall](opening-ahead.md#options).
