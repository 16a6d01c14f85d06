# Reading the finished code against its promises

The data plane, store, mount, node shell, preloaded library and the commands that stop a cluster were read in full by someone
who had written none of them. The core and the rules were read only where those led. Each fault marked *seen* was first
reproduced on the code as it stood, and that reproduction is now the test named.

## Faults found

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
| `weir down` exited 0 after it had said that files were lost, or had discarded files that `save_to` never got | Read | The status is 1 | `down_says_so_…`, `down_fails_if_it_discards_…` |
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

## Suspected, and found sound

- **Pages lent to an unencrypted socket.** A lent slice pins its block, which stops both reuse and a rewrite in place, until the
  peer answers a mark that follows those bytes. After a link breaks, the frame's checksum is the only guard, and it is checked
  before anything is published.
- **`unsafe`.** Every block in the server and the preloaded library was read. A ring's bytes are borrowed while a program can
  change them, which is sound only because they are copied once and checksummed in the copy.
- **Panics.** Extreme times, sizes, offsets, locks and directory positions, a path of 76 kB and 144 absurd ring orders were sent
  through a real mount. No server stopped. Every length from a peer is bounded where it is decoded.
- **Queues.** The data plane's unbounded channels hold timers, which are deduplicated by file, and reports, which one task
  drains without waiting. Counters by step are never dropped, so a new step name for each task would leak about 100 bytes.

## Left as it is

- Renaming a committed file to a name whose rule it has not met makes it grow again. Until that commits, the loss of the
  renaming node fails it, and the old name is gone.
- A deleted file that is open is kept by one holder, so its reader gets `EIO` if that node is lost.
- A half-done rename heals on use. Until then, `save_to` and `keep` go by the old path. The check for rings sees one shard.
- Before Linux 6.15, a writer that is killed with a file only mapped, and no dirty page, can commit it.
- An `open` that races with renames of its name on other nodes got `EIO` or `ESTALE` 3 times in about 9,000 in that random run.
- With the library preloaded, a bad pointer given to `write` or `stat` can raise `SIGSEGV` where the kernel would say `EFAULT`.
- Appending to a committed sparse file copies its holes as zeros.
- In CAPIO-CL patterns, `?` and `[…]` do not match `/`, although `*` does.
