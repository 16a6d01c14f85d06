# io_uring and the kernel's offset

## The problem

The `io_uring` reader of the programs suite got 1,441,792 bytes of a file of 1,399,196, and exited 0. 3a4dabe did the same. A trace of
the mount's requests showed the cause: after a short answer of 88,476 bytes, a second READ asked for the other 42,596 at the *same*
offset. io_uring completes short reads by itself. FUSE sends every asynchronous call on a direct handle through `fuse_direct_IO`, which
works on a copy of the offset. Calls at offset -1 suffer too: three writes of two bytes left a file of two.

## Options

| Option | Verdict |
|---|---|
| Refuse reads from io_uring's worker threads after a short answer | Built first, and it changed nothing. The guess was wrong: the remainder comes from the submitting thread |
| Turn on `FUSE_ASYNC_DIO` | Reasoned. A process with a blocked `io_submit` could not be killed, and the pieces of a large append could pass each other |
| Answer POLL, which io_uring sends before each call, and so learn where calls start | Built: e49c5cb. Reads were right, but 1,000 writes of 4 KiB took 2.9 to 7.1 s in place of 0.16 to 0.19 (three runs each, on a loaded host). io_uring seems to poll over and over before it gives a write to a worker |
| Pick out a remainder by its offset and length, and then ask whether its thread is in io_uring (chosen) | A call that ends exactly at a piece's end looks like an honest second reading, which then gets one `EINTR` |

The remainder gets `EINTR`, which io_uring drops in favour of the short count.

The server cannot move the offset, or see that a call asked for -1. So it refuses a handle whose second call repeats its first. That
also refuses a program that means to, with an error that names the cause. The first version refused one that read a small file twice,
because the kernel answers the read at the end by itself. A short read therefore ends the check.

## Calls with no offset, anywhere in a file

That check missed a ring that was first used after two ordinary calls, and an ordinary call after one through the ring. Both gave wrong bytes and status 0.

| Option | Verdict |
|---|---|
| Refuse every repeat from io_uring | Reasoned. It refuses a second reading with explicit offsets, and misses the ordinary call |
| Compare the offset with the descriptor's position in `fdinfo` | Reasoned. A program with explicit offsets leaves that at 0, where every second reading starts |
| Read the ring's submission entries (chosen) | They stay in the process's memory, and say -1 outright |

The first version looked at the entries only when a call started where one of the handle's last 16 did. A program that overwrote its entries, took its ring
down or made 16 calls in between got wrong bytes. The fault was in judging a call by what came after it.

## Judging each call as it is made

A call with no offset starts at its descriptor's position. So in a process that has a ring, a request that starts there must be accounted for, by an entry that
names that offset or by an ordinary system call. If an entry has no offset, the first call is refused. If the entry is gone, as with a deep queue on a small ring,
the call is served, and the next unexplained one at that position is refused. To refuse the first would fail honest programs at offset 0, by a race.

That needs to know, at every request, whether the process has a ring. Making one maps shared memory, so the server keeps the process's `statm` open, and reads
its `maps` again only when the pages that are not private have changed in number. That is one `pread` for each request. Kernels before 6.14 pay it only under `O_DIRECT`.

**What it cannot see.** A ring that is made inside memory that the process already has (`IORING_SETUP_NO_MMAP`) changes no count. The process's descriptors are
searched for one when a handle first repeats an offset, so such a program gets its error one call later. Nothing in a request says that it came through io_uring.

## A kernel that asks in the right place

`reads_of_any_size_and_depth_end_where_the_file_does` failed by chance with `EINTR` at the start of its second reading. A loop showed 707 such errors in 1,416 early readers, and release 0.8.0 had them too.
A trace on a build of Linux 7.3 showed why. The file of 1,399,196 bytes now has its other 42,596 asked for at 1,399,196, which is right. If the kernel knows the size, it answers that itself.
The server then hears of no remainder, and takes the program's next call at an earlier offset for one. Only a handle that goes past the cache meets this, and which one does is a race between the readers.

| Option | Verdict |
|---|---|
| Turn the guard off from a release or protocol number | The kernel's change was not found in any source, and the first trace may have been made on 7.3 too. A wrong bound gives wrong bytes |
| Answer `EAGAIN`, so that a new call is tried again | Reasoned. So is a misplaced remainder |
| Serve a request that is the same as the short one (kept) | A piece of one buffer ends at a page's end, so a remainder differs in length. That proves nothing for a count of whole pages, and the test still failed at 2 MiB |
| Turn the guard off once a remainder is seen in its place (kept) | It must follow its thread's short read at once, from `io_uring_enter`, inside an entry that started earlier, with no entry of its own |

A server that has seen no such remainder yet can still give one `EINTR`, as the manual says. That has no marked test, since other kernels pass it.

As first built, both changes applied on every kernel, and [one program could turn the guard off where it was needed](bugs/io-uring-guard-turned-off-by-another-program.md).
They now apply only from Linux 7.3 on, and only an entry that names the same file counts. A remainder must also be the rest of the entry at which the short read began.

**What is still inferred.** An entry can be overwritten before its call is made. On a build of 7.3 or later that misplaces remainders, if there is one, a program could still mislead the server:
it would have to overwrite a waiting read's entry with one that matches its earlier short read of the same file. A probe of the kernel through the server's own mount would settle it, and was not built.
