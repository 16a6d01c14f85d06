# Rings beside threads

## The problem

One idle thread sent every `read` and `write` through the mount, at a twentieth of SST's speed for calls of 4 KiB. [Large buffers](larger-calls.md) mended that for C's streams alone. They could not serve C++, Python or raw calls,
held back a writer's last MiB, and [gave old bytes](bugs/large-buffer-holds-old-bytes.md), since a server cannot take a program's buffer back.

A ring has none of those faults. It was kept from threads because a call [names its descriptor twice](bugs/dup2-beside-a-write-misplaces-it.md): once to know the file, and once to move the offset.

## Options

| Option | Outcome |
|---|---|
| Move the offset through a private duplicate | Reasoned. It is exact beside any `dup2`, and takes two system calls. But closing the duplicate drops the process's record locks, and one that outlives a raw `close` keeps its file from committing |
| Large buffers for C++ and Python too | [Turned down before](larger-calls.md#not-built), and no help to raw calls |
| **Threads take turns at a descriptor** | Kept. It serves every language by one mechanism, and the buffers' 330 lines go |

## The design

The library keeps a lock for each descriptor, as the kernel does for each offset. A call holds its signals, takes its turn, checks the descriptor's mark, and claims its range.
`close`, `dup2`, `dup3`, `close_range`, `closefrom`, `fclose`, `freopen`, seeks and `exit` wait for the turn that is under way, and no other begins until they return.
That answers the three reasons for which standing in for `dup2` was once rejected:

- It missed `close` and `freopen`. Both wait now.
- It could not wait for a call that its own signal had interrupted. No handler runs during a turn.
- It missed raw calls. A raw `close` that has come before the call is seen by the mark. One that comes during it is not kept out, which is the limit below.

Asking for a ring takes a turn too. Without that, a `dup2` could come between the question and its answer, and leave a ring for one file on another's number. Calls wait for that turn, since three threads that shared a descriptor
otherwise closed each new ring with a write that was already on its way.

Any thread can end the process, between another's claim and its bytes. That harms only a later writer through the same descriptor. So beside threads, a ring takes `write` only on a file that the process has opened itself.

A file that is read through the page cache is now lent a ring too, unless it has under 1 MiB or has been opened twice before. The guess from a step's earlier calls so decides only what the library does not serve.
Before Linux 6.6 every committed file is read through that cache, so none had a ring there. An `until-read` file still has none there: it gets a private FUSE inode, which has no final size to judge by.

## What it costs

On this VM a system call that does nothing takes 250 ns. A call beside threads makes four, where one in a single thread makes three, and `pread` one. [The figures](timing-bytes-0.12.0.md) have the rest.

## The limit

A raw `dup2` or `close`, made while another thread is inside `read` or `write` on that descriptor, can come between the mark and the claim. The call then finds a strange offset or a closed ring, sees by the inode that its file has changed, and fails with `EBADF`.
It may have moved the new file's offset. It would not notice if the new file were at the very same offset and the server had yet to hear of the change.

Independent testing showed the first: 200 raw `dup2` calls between two files gave up to 11,858 errors, each with a gap in a file, since the ring stayed open until the server had heard. The first error now closes it. No call that succeeded was lost, in 600,000.
The same program had no error with the C library's `dup2`.

It also showed that `_exit` or `exec` beside a writing thread fails the file if more is written through that descriptor, in 16 of 48 runs. With nothing written afterwards, none of 48 failed.

A follower whose offset another process moves during its claim may wait for its writer with its signals held.
