# Opening a file before it is asked for

## The problem

An imager lists 1,600 files of 100 KB that are on its node, and reads each. Every `open` awaited three LOOKUPs and an OPEN. On a night with eight cores, firing to image took 1.7 to 2.2 s, against 0.06 to 0.12 on tmpfs.
The goal is 1.5 times tmpfs. A server with no logic needs 140 ms at one request a file, so [fewer requests](requests-for-a-committed-file.md) cannot reach it.

## Options

| Option | Verdict |
|---|---|
| The library opens a copy in a memfd | A prototype took 80 to 104 ms. The copy grants `flock` while the file is locked, and `fstat` is wrong after `exec` |
| The library opens a name in a second mount, which the kernel caches | A prototype took 50 to 110 ms. Every kind of `stat` needs a hook, locks and a task's own later writes need a second implementation, and each crash has another mount to clear |
| A process opens the file in the one mount as it commits, and the library copies that descriptor with `pidfd_getfd` | Built. The descriptor is real, so none of that is needed. The requests are not saved, but moved off the reader's path, and there are two in place of four |
| The server holds the descriptors itself | Reasoned. A server that is killed inside a call to its own mount cannot end, and tasks would have to be allowed to trace it |
| The kernel remembers folders' names, so that programs without the library send two requests | Not built. An `O_PATH` open of a remembered folder sends no request, so a process that starts after a rename on another node could get the old one. It needs a logged grant, which renames recall |

A claim and a withdrawal change the same word of shared memory, so the server knows exactly which files were opened, and reads that before any commit that could free them. `weir-preload shelf::model` checks this with seeded interleavings and leases that lapse.

## Numbers

Single runs on eight cores of a VM whose other cores were overloaded. Three idle nodes, 1,600 files of 100 KB out of order, every byte checked, in ms from the firing:

| | tmpfs | Before | With the shelf |
|---|---|---|---|
| C, with `fopen` | 72, 78 | 333 | 85 |
| Python, with relative paths | 136, 137 | 472 | 288 |
| A static program | | 375 | 347 |

Why Python gains less was not traced. A static program only finds its pages filled.

## What went wrong

**The first version gained nothing on the night:** 1.6, 1.6 and 2.5 s from firing to image. Sampling the shelf every 10 ms showed two causes.

- It used the board's flag, which says that the core has an input whose effects are untold. The next scan's creates kept that set in nine samples of ten, and each `open` then went to the mount. Only a pending change to the directory, or to a name on its way, sets it now.
- At the firing, only 600 to 700 files were on the shelf. They commit within a second, while all cores are busy, and four threads opened about 1,000 a second. There are now sixteen.

After both changes, the imager of a sampled scan took 1,558 of its 1,600 files from the shelf. That scan still took about 1.5 s. **So the goal is missed on the night.**
For half a second it took only 250 files a second with over 800 waiting, while the next scan's creates filled the cores. [The cause](from-firing-to-image.md) was found later.

A view's first arrival counts as a change to every name, and ended the session of a program that had not called `stat` on the directory. The gatherer leaves out files that its node holds, so it could not be the only source of names.
