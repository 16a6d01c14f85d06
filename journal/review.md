# Reading the finished code against its promises

There were two readings, each made without having written the code. The first took the data plane, store, mount, node shell,
preloaded library and the commands that stop a cluster. The second took the manual's caveats, the mount again, the core, the
network, the rules, launching and the report, and read them against what they rely on. Each fault marked *seen* was
reproduced on the code as it stood, and that reproduction is now the test named.

Not read: the benchmarks and the simulator. [A third reading](reading-the-sources.md) took the libraries' sources and the commands that only look.

## Faults found by the first reading

| Fault | How we knew | Fix | Test |
|---|---|---|---|
| One bad block on each holder lost a whole file, since a copy was dropped at its first damage | Seen: `EIO`, "no live node holds it" | The piece is fetched from the other holder, and the rest of the copy is then read through | `different_damage_on_both_holders_loses_nothing` |
| A deleted file that was open failed once its link broke. A 7 s pause of the reader's node was enough | Seen: `EIO`, "deleted or replaced while it was open" | The holder keeps it for one timeout after a link breaks. A reader that turns from a silent holder lets go of it only when another has the file open | `a_deleted_file_stays_readable_…`, `a_deleted_file_that_is_open_outlasts_…` |
| A RELEASE that was served over 100 ms late let the next `open` join the closed file, so a rewrite got `EPERM` | Seen, with half of the request threads delayed by `strace` | See below | `a_close_takes_effect_before_the_next_call_…` |
| A host that missed `weir down --discard` brought the old catalog back | Seen: the discarded names were listed again | The command leaves a token for that node in the cluster's folder, and the server empties its disk once for each token. Serials start at random, so ids cannot repeat where the token does not reach | `a_host_that_missed_a_discard_brings_nothing_back` |
| `/proc` shows an exit status of 0 to a server that may not trace the process, so a killed writer committed half a file | Seen, with a server that lacked `CAP_SYS_PTRACE`. The manual had excused it | A link that is guarded by the same check tells a hidden 0 from a real one, and the file fails | `a_writer_whose_status_is_hidden_…` |
| A streamed listing that lagged left out a member that was being written again, and then ended without an error | Seen: `x z` for `x y z` | Once the rule has fired, every member is listed | `a_streamed_listing_that_lags_…` |
| A program with a timer never reached `wait_limit` or the 10 minutes, because each signal began a new wait | Seen: in a random run of creates, renames and reads on three nodes, only the readers with `SIGALRM` hung | A thread that repeats a wait within a second keeps its clocks | `wait_limit_holds_for_a_program_with_a_timer`; the 10 minutes are not tested |
| `save_to` inside a mount counted as saved | Read; `weir apply` from within a mount is enough | The save is refused, and the file is kept | `a_copy_inside_a_mount_does_not_count_as_saved` |
| A node that died between the two halves of a directory's rename left the subtree under its old rules. Within `rmdir`, it left a name that nothing could be made in | Read; the test logs the first half alone | Whoever next uses the directory compares its path with its name, and finishes the change | `a_rename_or_rmdir_that_was_cut_short_…` |
| Two nodes could move two directories into each other, which cut both off | Read: the check was outside the log | The shard walks the moved subtree | `two_directories_are_never_moved_into_each_other` |
| `weir down` exited 0 after it had said that files were lost, or had discarded files that `save_to` never got | Read | The status is 1 | `down_says_so_…`, `down_discards_nothing_…` |
| A spill index with a damaged header kept its node from starting | Read | Its records are read anyway, each under its own checksum | `a_damaged_or_empty_index_…` |
| To restart a call, the server rewrote a stopped thread's result register if it held `-EINTR`, even if the call had been answered and the thread was elsewhere | Read; the window is too short to hit on purpose | Only if that very wait was ended, and the thread is in a system call | None |

### Mending a copy

Keeping a damaged copy as a donor after giving it up was the other design. The catalog would no longer name it, so nobody
could find it. Mending in place needs no change to the catalog. It stops at 16 pieces: sealing again costs a pass over the
copy's records for each one, and a disk that bad should not be written to. This was reasoned, not measured.

The first version gave the copy up if the catalog named no other holder. Its test then failed once under load: just after
`weir up`, the other holder had not claimed its copy yet. Waiting the cluster's timeout for it each time then made a
read of files with no good copy take 10 s each. So an unlisted holder is awaited only in a server's first timeout, and a
listed one that is silent at any time.

### The late RELEASE

The kernel queues RELEASE before `close` returns and hands requests out in order, so by the time of the next call some
thread has it in hand. No time limit is right, because the descriptor may also have a duplicate, and then none is coming.

| Option | Against it |
|---|---|
| Wait longer | Every call after the close of a duplicate waits that long |
| Look for gaps in the requests' numbers | Requests that are cancelled in the kernel leave gaps for good |
| Look for the file among the writers' descriptors | A child that has only inherited it is not known |
| Wait until each request thread is asleep in `read`, or has used 20 ms of processor (chosen) | It reads `/proc`, though only when RELEASE is over 1 ms late |

## Faults that the manual had excused

All were seen. The tests are in `crates/weirfs/tests`.

| Fault | Fix | Test |
|---|---|---|
| An `open` that raced with renames or removals of its name got `EIO` or `ESTALE`. A random run had shown 3 in 9,000; a loop aimed at it failed within seconds in every mode | See below | `mount races::*` |
| `tar` under another name archived an unfinished file as empty, and exited 0 | It is known by text in its executable, which is read once for each build | `tar_under_another_name_…` |
| `getfattr` waited for the commit, and could not say `failed`, because it calls `stat` first | Its `stat` never waits or fails | `getfattr_answers_…` |
| A fired directory took links and folders that its readers had not listed | The mount refuses them, on a view that it has just brought up to date | `a_fired_directory_takes_no_link_…` |
| A timer cut large reads short although their bytes kept coming | See below | `a_timer_does_not_cut_reads_short_…` |

A copy for a rewrite used to go on after one second without its source's holder. That wait is gone: the catalog keeps the old generation
until the new one commits, so nothing has to be pinned.

### An `open` gets one retry

LOOKUP cannot tell what its caller will do, so OPEN often answers `ESTALE` to get another node id. The kernel allows that once, and the
name can change again before the second OPEN. One narrow window was expected. There were five:

- The second OPEN of a writer found another file, and gave up.
- The name had gone, which gave `EIO` in place of `ENOENT`, a wait or a new file.
- The file had been renamed between LOOKUP and OPEN, so the retry was noted under the wrong path.
- The kernel asks twice in one walk when a name's id has changed, and a miss in the first dropped the note.
- A CREATE lost to another node after the retry was spent.

Looping in the server cannot help, since the kernel has already fixed the id. A fresh id for every `open` would, but it gives up the shared
page cache and the writers' common size. So the second OPEN takes what it is given (`calls/seating.rs`). An id that nobody uses is given to
the file that has the name now. One that is in use gives its own file, which had the name during the call. That cannot serve `O_TRUNC`, which
therefore always asks for an id of its own. Reading this also showed that such a retry could move a task's other handles to a newer generation.

### Signals in large reads

The kernel splits a read at 1 MiB, and returns the earlier pieces if a later one is interrupted. These were reasoned, and the last was built.

| Option | Against it |
|---|---|
| Hold signals until the read is whole | Ctrl-C would not reach Python's `read()` before the commit |
| Move the file's offset back from outside, and restart | If another process shares the offset, it reads bytes twice. That trades a short read for wrong data |
| Wait for the whole range in the first piece | It reads `/proc` on every large read, and ends their overlap with the network |
| Hold signals for a second in each piece | A writer that stalls for longer can still leave a short read, as a pipe would |

### `ptrace`

It is needed: FUSE refuses the kernel's restart code, and `/proc` does not show `SA_RESTART`. Without it, every handled signal and every
Ctrl-Z is either `EINTR` or ignored. It is safe as used. The tracer is a thread that ends straight away, and the kernel lets go when it or the
server dies. One register is changed, only from `-EINTR`, and only in a system call. One gap was narrowed: a thread whose call had just been
answered was stopped all the same, which can interrupt its next call. The server now looks again after attaching. A few microseconds remain, and it has no test.

## Rules were checked again by every server

The core parsed the pipeline with all of `weir check`'s comparisons, under its mutex, once for each seat and once for the roster. With 1,000 rules such as
`*/beam7/*.vis` one parse took 2.7 s, and with the 10,000 that are allowed it had not ended after 100 s. Servers now only read the rules (`Pipeline::reread`),
so a later release's new check cannot refuse a stored catalog either. The comparison itself first tries a pattern's own shortest path, which is nearly
always free (`many_rules_that_start_alike_…`). On a loaded host, `weir apply` of the 1,000 gave up after 19 s, and now takes 1 s. The 10,000 take 12 s and
140 MB a server; that was 530 MB until a node's seats shared one compiled copy.

## Mismatches with what weir relies on

| Source | What it says | What weir did | Test |
|---|---|---|---|
| Kernel, direct writes | `O_SYNC` is passed to the server, and no `fsync` follows | Returned with the bytes on one node. Seen | `a_synchronous_write_…` |
| Kernel, requests | One that the server has read is waited for even after `SIGKILL` | A create, `mkdir` or rename on a node that was cut off could not be killed. Seen | `a_change_that_the_catalog_cannot_answer_…` |
| Kernel, RELEASE | It is asynchronous, and it is what frees a `flock` | Refused `LOCK_NB` just after a `close`. Seen, with delayed threads | `a_close_frees_its_lock_…` |
| Kernel, `HANDLE_KILLPRIV_V2` | The server clears set-user-ID on a change | Asked for that duty, and ignored it. Seen | `a_file_that_an_unprivileged_program_changes_…` |
| Kernel, request timeouts | Two settings abort a mount when any request is old | Said nothing. `weir doctor` now does. Not tried with them set | `either_of_the_kernels_time_limits_…` |
| `srun` | It takes options from its environment | `weir up` failed in a script that had set `SLURM_EXACT`. Seen | `the_servers_step_ignores_…` |
| `sbatch` | A job ends when a host fails, unless it has `--no-kill` | Passed that only to its own step. The example and the manual now have it | None |
| `raft` | A snapshot is one message | Its link dropped one of over 32 MiB if any message was queued behind it. Read | `a_snapshot_is_not_dropped_…` |

These agree with their documentation:

- **`raft`.** The order of storing, sending and applying, with asynchronous writes; reads only after a commit in the leader's own term; a change
  of seats stored with the commit index of the one before. Answers to heartbeats leave before the disk has the term, which promises nothing.
- **`rustls`.** Both verifiers check the key and the signature, resumption is off, and nothing can be read ahead when a connection leaves TLS.
- **`fuser`.** Each request is answered once, and `EAGAIN` has an interrupt repeated by the library and not by the kernel.

## Suspected, and found sound

- **Pages lent to an unencrypted socket.** A lent slice pins its block, which stops both reuse and a rewrite in place, until the
  peer answers a mark that follows those bytes. After a link breaks, the frame's checksum is the only guard, and it is checked
  before anything is published. That proved [not to be enough](bugs/paused-node-keeps-another-files-bytes.md).
- **`unsafe`.** Every block in the server and the preloaded library was read. A ring's bytes are borrowed while a program can
  change them, which is sound only because they are copied once and checksummed in the copy.
- **Panics.** Extreme times, sizes, offsets, locks and directory positions, a path of 76 kB and 144 absurd ring orders were sent
  through a real mount. No server stopped. Every length from a peer is bounded where it is decoded.
- **Queues.** The data plane's unbounded channels hold timers, which are deduplicated by file, and reports, which one task
  drains without waiting.
- **The core, the network and the report.** Every `expect` is on a value that the code has just made. Queues of requests, reads, handshakes and
  events are bounded. The `unsafe` in `launch/local.rs` and in the SST peer is sound.
- **The streaming copy and the ring's robust futex.** The copy is fenced before anyone sees it. Skipping the check of a descriptor depends on FLUSH for every `close`,
  so a handle with a ring must never get `FOPEN_NOFLUSH`.
- **`FileEvent` and the record's `Event`** look alike, but one is the mount's and the other is a stored format. Locking a `data_dir` and writing a
  small file durably were each written twice, and are now shared.

## Caveats that were faults

A third reading took each caveat of the manual, and the table below, and asked whether it could give a wrong result, lose data or leak.

| Fault | Fix | Test |
|---|---|---|
| Updates were lost under `flock`, even on one node. Seen | [Locks](locks.md) | `mount locks::*` |
| io_uring read wrong bytes at the end of a file, and its writes at the file's position overwrote each other. Seen | [io_uring](io-uring.md) | `programs uring::*` |
| A dead node's rename of a directory left its files unsaved, or freed by the old rule. Read | [The leader finishes it](directories-and-shards.md#a-rename-whose-node-dies) | `a_dead_nodes_rename_…`, and the simulator |
| Two directories could be moved below each other across shards. Read | The same page | `…_below_each_other_across_shards` |
| A task could take a read that a signal had cut short for the end, and exit 0. Read | The tracer sees the count, and the task fails unless it reads on | `a_task_that_takes_a_read_cut_…` |
| Appending to a sparse file filled its holes, which could fill the cluster. Read | A copy that is not streamed skips blocks of zeros, and counts them as written | `appending_to_a_sparse_file_…` |
| Each new step name cost memory for ever, and time at every task's start. Read | Idle steps that no rule names go beyond 10,000 | `steps_that_no_rule_names_…`, `the_totals_of_steps_…` |
| A link or folder got into a directory in the instant in which it fired. Read | The log checks it. Older logs keep the unchecked requests under their old numbers, so they replay as they did | `the_log_refuses_a_link_…`, `an_older_log_keeps_…` |
| A retired node's size shrank once its kernel had forgotten the name. Read | The node logs the size that it had shown | `a_size_does_not_shrink_on_a_writers_node_…` |
| A node that was cut off logged that the others were gone for good. Seen | It names those that do not answer | `a_node_that_is_cut_off_does_not_…` |
| An `open` with `O_TRUNC` got `EIO` when another writer took its node id. Seen, in 4 runs of 48, and in none of 100 since | It always asks for an id of its own | `a_name_that_keeps_being_removed_…` |
| An `open` got `ESTALE` when its file was renamed twice meanwhile. Seen, in 5 runs of 48, and in none of 80 since | The note of the kernel's one retry holds for any name in the directory | `a_name_that_comes_and_goes_…` |

These made the catalog's log format 3. Clusters that da61ac0 and 3a4dabe stored are opened by `commands upgrade::*`.

## Left as it is

These give an error or cost time. None gives a wrong result, loses a named file or leaks.

| What | Why |
|---|---|
| Under `closes = N`, a second node gets `EBUSY` between closes | The file is still growing, and one node writes it. Moving it would start a new generation, which its followers could not go on with |
| A task that polls with `stat` and then reads only a header can be failed | Its calls are exactly those of one that takes the size for the whole. A loud error with a remedy beats a silent half |
| A write through a handle whose file another node has renamed or removed gets `EIO` | This node cannot tell which, and dropping the bytes would be silent |
| A firewall that rejects connections looks like a crash | The node is retired at once and commits nothing, but may show old names for up to 3 s |
| A shard's snapshot cannot pass 1 GiB | It is one message. That is millions of files in one shard |
| With the library, a bad pointer can raise `SIGSEGV` where the kernel would say `EFAULT` | Checking would cost the call that it saves |
| In CAPIO-CL patterns, `?` and `[…]` do not match `/`, although `*` does | Names in one directory are what they are used for |
| A deleted file that is open is not repaired | It outlasts the loss of any one node, as promised. After a second, its handles get `EIO` |
| An `open` may still get `ESTALE` if its file moves between directories twice during the call | The kernel retries once. Reasoned, and not seen |
| A signal can cut a large read short | The bytes and the count are right, as on a pipe, and a task that stops there fails |

These can still mislead a program, or leak.

| What | Why |
|---|---|
| Programs other than `tar` can take a size of 0 on trust | So does `ls -l`, which must not wait |
| Before Linux 6.15, a writer that is killed with a file only mapped, and no dirty page, can commit it | The kernel keeps no status |
| io_uring at the file's position, after other calls, after a short read or in split calls | [The server cannot see them](io-uring.md) |
| Where the server may not trace a program, a read that a signal cut short is not noticed | Only a tracer sees the count |
| In a renamed directory, committed files and those that grow on other nodes are not judged by their new `commit` rule | The first would be a copy of the whole tree. The others could have been closed just before |
| `RWF_APPEND` by a raw call or io_uring, after a ring | The kernel places it at the size that it knows, and the request does not show the flag |
| A node that dies within a `mkdir` leaves about 500 bytes in the catalog | No name leads to the directory. It is one for each `mkdir` that a crash interrupts |
