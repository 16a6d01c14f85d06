# Knowing what a caller is doing

A FUSE request carries a thread id and little else. Three promises need more. The alternatives below were reasoned
about; only the chosen ones were built and tested.

## A death or a close

`/proc/<tid>/stat` shows an exiting thread's status, but reading it waits for an `exec` in progress, and an `exec`
waits for this mount while it closes files. Reading on a spare thread with a time limit would add a hop to every
`close`, and the whole limit to every `exec`. Instead FLUSH first reads `statm`, which takes no such lock. A thread
gives up its memory before its files, so `stat` is read only when `statm` is all zeros, and then no `exec` can be
under way.

A process killed after `mmap` and `close` sends no FLUSH. Its dirty pages are written back while it dies, so the
opener's status is checked then, and again at RELEASE. Only mapped handles are checked at RELEASE: otherwise
`echo x > f; exit 1` would fail or commit by a race.

RELEASE is queued before `close` returns, but another of the mount's threads can overtake it. So a call that finds
every writing handle freshly flushed gives the RELEASE up to 100 ms. This is a time limit and not a proof. If it were
ever exceeded, two closes would count as one, which delays a commit and never hastens one.

## An `open` or a `mkdir`

To wait for `raw/7/a.vis` before `raw/7` exists, LOOKUP must say that `raw/7` is there. The same LOOKUP precedes
`mkdir raw/7` (then `EEXIST`) and creating `raw/notes` (then `EISDIR`). With a `**` rule that would hit every name.

- Pretend always, and make the directory when something is created in it: only `mkdir -p` survives.
- Probe whether the parent's lock is held exclusively: needs a time limit on each LOOKUP.
- Read `/proc/<tid>/syscall`, and the path from the caller's memory where the last name matters. Exact, and paid only
  by a listed reader on a missing name that a rule could match. Chosen.

It needs leave to trace, so the first option remains for hosts that refuse. The tests reach that path through `openat2`,
for waiting only; its `mkdir -p` side has not been run.

## `SA_RESTART`

This was [replaced by a rule](when-a-task-fails.md#signals). The code is in `f69eea6`.

A pipe returns the kernel's internal `ERESTARTSYS`, and signal delivery turns that into a restart or `EINTR`. FUSE
rejects that code, and `/proc` does not show the flag. Any guess by signal number is wrong for somebody: `SIGALRM` is
a timeout in one program and a progress tick in the next. So the server attaches with `PTRACE_SEIZE`, answers `EINTR`,
swaps the result register for `ERESTARTSYS` while the thread is stopped on its way out, and detaches. The kernel then
decides as for a pipe. A test shows both outcomes for one timer, and another that a reader survives `SIGSTOP`.
`close` is never treated so, since a restarted `close` could hit another file.

## Two readings of the rules

- `closes = N` counts the times that the *last* writing descriptor is closed. Counting each handle would suit parallel
  appenders, but could commit early for a program that opens its file twice. Late is visible; early is a lie.
- Appending to a failed file gets `EIO`. Starting an empty generation would commit a suffix as if it were the whole.
