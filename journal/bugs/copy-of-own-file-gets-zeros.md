# `sendfile` beside a write gives zeros

Of 200 copies of a file that the same task was writing, 28 to 100 had zeros.

**Cause.** The kernel pads the last page, and a write raised the size over that padding. A ring's false size did the same.

**Fix.** A write drops the page before it returns. A read-only handle never shares a node id with a ring. With the first alone, 1 of 200 copies had zeros, and with both none of 600, on a loaded machine.

That leaves a copier that has taken the page, and is held up for a whole write before it reads the size. So the library cuts the count of `sendfile` and `splice` to the size that the kernel has before the call,
as the kernel itself does for `copy_file_range`.

A `read` through a read-only handle that is older than the task's first write passes through the cache too. Its count cannot be cut, since the library cannot tell it from a streaming handle, whose size means nothing.
So the library notes the kernel's size and the offset first. If the size has changed by the end of the call, and there are zeros beyond the old one, it reads that part again. That is exact: `filemap_read` takes its pages and then the size,
and a page that is taken after the size has risen has no padding below it. It costs one `statx` for each read that goes to the kernel, on any descriptor, and an `lseek` on the mount's.

**Test.** `weir-preload padding::`, which plays the kernel's part. `handles sizes::sendfile_beside_its_tasks_writes_gives_no_zeros`, and for what is left, `…_without_the_library`.

A `stat` beside the write [opened a wide window](stat-beside-a-write-uncovers-zeros.md), which is closed.

**Open.** Zeros need all of these: a task reads through the page cache a file that it is making longer; the reader has taken the padded last page; and it loses its core, in the few instructions before it reads the size,
until that page has been dropped and the size raised. Reads pass through the cache in `sendfile` and `splice` without the library, and through a read-only handle that is older than the task's first write.
With the library, that leaves `preadv`, asynchronous reads, and reads that race each other for one descriptor's offset.

That window is known from reading the kernel, and has not been seen: a copier at idle priority that shared one core with its writer and server made 2.7 million
copies beside 13,000 writes, and got no zeros. That kernel ran with `preempt=none`, so only one that preempts itself, or a host that stops a virtual core, is likely to open it.

No test can force that order, since the reader must be stopped between two instructions of the kernel. So what is left has no marked test. The two tests that race for it allow two spoilt copies, where the fixed causes gave eight or more.

The copier sends no request for a cached page, and the kernel drops that page before the write reaches the server, which so cannot mend it. The server can only keep the padded page from being made.
Each way to do that breaks a correct program:

| While the file is open for writing | Outcome |
|---|---|
| Refuse `sendfile` and `splice` its short last page | Built. Python's `shutil.copy` of an open file of 10,000 bytes got `EINVAL` after two pages, and its task failed |
| Refuse that page to all callers | A mapping of it gets `SIGBUS` |
| Refuse them every page, where `/proc` shows the call and no library | Built. `shutil.copy` fell back on `read`. But `os.sendfile` and `os.splice` of 300,000 bytes that nobody was changing got `EINVAL`. After a mapping had cached the first pages, `sendfile` stopped at 131,072 bytes. Under Yama the call is hidden, and looks like a page fault |
| Hold a write until no thread can still have the old page | Reasoned. Nothing names the threads that have taken a cached page, so it would be a timer |
| Hold it until the page's last reference has gone | Reasoned. A pipe keeps one too, so a program that splices, appends and then reads its pipe would hang |
| Hold it until each running thread of the task has slept or used a clock tick | Reasoned. It is exact and confined, but costs a survey of `/proc` for each write after a cached read, and nothing here can make the fault show to test it |

Copy the file between writes, or with `read` through a handle that is newer than the first.
