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

## The limit, as it first was

A raw `dup2` or `close`, made while another thread is inside `read` or `write` on that descriptor, can come between the mark and the claim. The call then finds a strange offset or a closed ring, sees by the inode that its file has changed, and fails with `EBADF`.
It may have moved the new file's offset. It would not notice if the new file were at the very same offset and the server had yet to hear of the change.

Independent testing showed the first: 200 raw `dup2` calls between two files gave up to 11,858 errors, each with a gap in a file, since the ring stayed open until the server had heard. The first error now closes it. No call that succeeded was lost, in 600,000.
The same program had no error with the C library's `dup2`.

It also showed that `_exit` or `exec` beside a writing thread fails the file if more is written through that descriptor, in 16 of 48 runs. With nothing written afterwards, none of 48 failed.

A follower whose offset another process moves during its claim may wait for its writer with its signals held.

## Raw system calls

The limit above broke the rule that a short cut must be exact. A test that switches a descriptor by raw `dup2` calls got `EBADF` in three runs of three, and one that closes duplicates by raw calls
[spoilt all three of its files](bugs/duplicate-inherits-a-closing-ring.md) in each.

No system call both names a file and moves its offset, except `read` and `write` themselves. So nothing that the library asks first can still be true when it moves the offset. All but the last two of these were reasoned through, and not built.

| Option | Against it |
|---|---|
| Stand in for `syscall()` too | It misses Go, inline instructions, and a `ctypes` handle on libc itself |
| A private duplicate | Its bytes are exact. But after a raw `close` it keeps the file from committing until a hidden thread closes it, and a forked child inherits it |
| Look again after the claim, hold the replacer in its FLUSH, and end the process | It kills a correct program, and misses two threads that replace the descriptor and put it back |
| Trap raw calls, by seccomp or by syscall user dispatch | A filter outlives `exec`. A trap kills a thread that has blocked signals, and OpenMP makes raw calls all the time |
| Search the program's code for such instructions | It needs a disassembler, and misses code that is loaded later |
| **A descriptor whose number the program has never been told** | Kept, for C's and C++'s streams |
| **The step declares `raw_closes = false`** | Kept, for Python and plain calls |

**Private descriptors.** `fopen` makes one, and `fileno` ends that, once the turn that is under way is over. libstdc++ calls `fileno` before each of its own calls, and is told apart by the caller's address. A copy of it that is linked statically is not, and gets the mount.
Python gives its numbers out with no call that the library could see. A program that digs the number out of the `FILE`, or out of `/proc`, and then replaces it by a raw call, is still not seen. One that reads or writes by that number [is](bugs/swept-streams-number-keeps-its-ring.md).
A private descriptor needs no look at its mark, so its call makes three system calls where it made four.

**`pread` and `pwrite`** move no offset, so one look makes them exact. In a step with no declaration that look is `name_to_handle_at`, which gives the FUSE inode, and `F_GETFL`. On a loaded VM they took 836 and about 220 ns, where the mark alone took 221.
`statx` took 543, but gives all versions of a file one number. Where a seccomp filter refuses the call, there is no ring.

**The cost** falls on Python and on plain `read` and `write` beside threads, in a step with no declaration. They go through the mount as in 0.11.0, at [a tenth to a twentieth of a ring's speed](where-bytes-stand.md) for calls of 4 KiB. The node's log suggests the key.
The limit above now holds only where a declaration is false.

## A second reading

A developer who had written none of the library read it for other ways in which a ring could outlive its file's `close`, or take another file's bytes. These were found by reading, and are fixed. None has a test, since each needs a thread to stop between two instructions. A program that raced for the second showed nothing in three runs.

- A handle could move to another version between a ring's admission and its start. Only windows looked again, and a `close` looks for the ring under the new version. All three kinds now start by one rule, which compares the very place where a `close` will look.
- A `pread` that fetched more into its log named the descriptor a second time, with no turn, so a `dup2` could give it bytes of two files.
- A lock that was taken again was judged by the mark alone, which a duplicate has too.
- If the answer to a question for a ring was lost, the slot's last descriptor could take the new ring for its own.

The seeded programs then ran with seeds that they had not had: 28 for threads and for streams, 8 for edits, 3 for mappings and 2 for windows. All agreed with a plain file. The four new tests of raw calls, private streams and calls by offset also pass as an ordinary user on Linux 6.1.
