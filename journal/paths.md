# A deep path without a round trip for each name

Answers depend on the caller, so at first the kernel was allowed to remember nothing. Each directory
on a path cost a LOOKUP. `stat` ran at 55% of a bare FUSE server that does let directories be
remembered, and the count of requests explains most of that: three against two.

The obstacle is that a task sees all that earlier tasks did, a directory renamed on another node
included, and what the kernel remembers serves every caller.

| Option | Verdict (reasoned, but for the last) |
|---|---|
| Remember for long, and tell the kernel of changes | A new task can start before its node has heard |
| Drop everything when a task begins | A process outside `weir run` is a task too, and is first seen after its walk |
| Recall the name from every node before a rename returns | Exact, but one silent node stalls each `rmdir` |
| Remember for 10 ms, and check afterwards | Chosen |

Only a directory with 32 LOOKUPs in quick succession is remembered, and never a file. So every call
still reaches the server at the end of its path. There, each step that the kernel may have skipped
is checked once for each task, against a view that has been brought up to date. A stale step gives
`ESTALE`, and the kernel walks the whole path again. That check alone keeps the promise. Renaming a
directory also waits 30 ms, so that it rarely has to fire: the kernel retries only once, and an `open`
may need that retry itself.

A poller needs one LOOKUP in 10 ms for each directory, whatever the depth. In one run of
`weir bench stat --cores 8` on an idle machine, the mount alone reached 69% of the bare server on growing
files (55% before) and 56% on missing names (38% before). The requests are now the same in number, so what
is left is the cost of each. For a missing name that includes reading a listed reader's system call from
`/proc`, where a rule could match it.

## What went wrong

The first version gave `ESTALE` once and then counted the step as checked. But when the kernel is
confirming a name that it knows, it takes any error for "forget it", and asks the same directory
again. A new task was told that a file did not exist. The step now stays unchecked.

The price is that the server cannot tell a stale walk from a working directory that has really moved.
If another node renames a directory while it is busy here, a new process inside it gets `ESTALE`
for up to a second.
