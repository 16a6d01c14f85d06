# Reading weir against the sources that it relies on

The [earlier readings](review.md) compared weir with `raft` and `rustls` mostly from memory. This one had the sources open, and turned each
doubt into a small program on a running cluster. *Seen* means that the fault was reproduced before it was fixed.

| Read | Version |
|---|---|
| `raft`: `raw_node.rs`, `read_only.rs`, and `raft.rs` from sending to changes of seats | 0.7.0 |
| `tokio-rustls`: its stream. `rustls`: raw keys, client authentication, key limits | 0.26.6, 0.23.49 |
| `fuser`: the session, and the documentation of each request | 0.23.0 |
| Linux: `fuse.rst`, `fuse-io.rst`, most of `file.c`, `readdir.c`, and the revalidation in `dir.c` | Several releases, none of them the 7.3 that ran the programs |
| Slurm: the variables and signals in `srun`'s manual. Its options, signal handling and cgroup tracking in source | 22.05, and the 26.11 branch |

Not read: the kernel's `dev.c` and `inode.c`, and the rest of `dir.c`.

## Mismatches

| Source | What it says | What weir did | Test |
|---|---|---|---|
| Kernel, connections | `umount` or an abort ends one while its server lives | The node showed as healthy, and a task wrote into the bare folder and exited 0. Seen | `a_node_whose_mount_is_removed_…` |
| Kernel, `RWF_APPEND` | It writes at the size that the kernel knows | That size left out a ring's bytes, so the call overwrote the file 7.9 MB before its end. Seen | `writes_mixed_with_other_calls_…` |
| Kernel, `RWF_NOAPPEND` | WRITE carries the flags of the `open`, not of the call | Appended. Seen | `a_write_that_sets_o_append_aside_…` |
| `srun` | It takes over a hundred options from its environment | Removed 18 of them. Of 14 more that were tried, 9 made `weir up` fail, most by asking for what the job lacked. Seen | `the_servers_step_ignores_…` |
| `sbatch --signal`, `scancel --signal` | Every step gets it | The servers had no defence against a warning that was meant for the programs | `a_signal_for_the_jobs_programs_…` |
| `srun` | On SIGTERM it kills its step | Under cgroups it gets one only with `SignalChildrenProcesses=yes`. The manual now says so | None |
| `raft` | Nothing may step it while a `Ready` is out | Reported a snapshot as sent in that span. In 0.7.0 that changes only a follower's progress, so no harm came of it | None |
| MPICH's host files | `host:4` is a count of processes | Took it for a port | `a_count_of_processes_is_not_a_port` |

### A mount that is taken away

| Option | Against it |
|---|---|
| Mount again | It fights whoever unmounted, such as a host that is shutting down |
| Watch `/proc/self/mountinfo` | Each server of a host would read the whole table at every mount there |
| Stop when `fuser` ends the session, and look with one `statx` as each task starts (chosen) | A mount that is detached while in use is noticed late. Until then a program outside `weir run` can write to the bare folder |

### Appending

The server could look up every doubtful write's flags in `/proc`. That needs leave to trace the program, which many hosts withhold. So the
library, which is what makes the kernel's size stale, refreshes it before an `RWF_APPEND`. A raw system call or io_uring with that flag, on a descriptor
that has had a ring, is not covered. `RWF_NOAPPEND` can be seen only in `/proc`, and is looked for only when an append's offset is not the file's end.

### `srun`'s variables

The list of variables to remove was the wrong way round: each release of Slurm adds to it. Now all go but those that say how to reach Slurm.
That list comes from the source, and a site with several clusters or with tokens was not tried.

## What agreed

- **`raft`.** Entries are readable before `advance_append_async`, and votes and acknowledgements wait for the disk. Its assertions on becoming leader
  need exactly that. A read is confirmed only after a commit in the leader's term, and its tag is unique within a term, outside which the library drops
  the answer. `applied` moves with a snapshot, without which a campaign would slice a log that is gone. A snapshot is reported as finished when it is
  sent, earlier than the documentation asks; a lost one is found by the next append.
- **`rustls`.** A client's key is mandatory by default, and the signature is checked against weir's own key. Both lanes flush. Keys change after 2^24
  records, which a night's link can reach: 2^25 records went one way with the receiver never writing, and it could then answer.
- **`fuser`.** Interrupts, lock owners at FLUSH and RELEASE, and the requests for which `ENOSYS` is permanent. A mount is `nosuid,nodev` even for root.
  `syncfs` reaches no server, and weir promises nothing for it.
- **Kernel, by experiment.** Another step's `stat` through `/proc/PID/fd`, as by `lsof`, neither crops a writer's dirty pages nor ends a reader's
  `sendfile`. Also sound: `O_APPEND` set in mid-file, reopening by `/dev/stdout`, locks of an open file description, `O_DIRECT`, a link of 4,095 bytes that is
  replaced from another node, renaming a name to itself, a file that becomes a directory, and deleting 3,000 names while listing them.

## Faults in the commands

| Fault | How we knew | Now | Test |
|---|---|---|---|
| The `weir down` of a newer release killed the running servers, and all files in memory were lost | Seen, against the last release | It refuses. A server that is only silent gets SIGTERM and a minute | `down_kills_no_server_…` |
| `weir down --discard` deleted results whose `save_to` copy had failed. A shard that was electing counted as having none | Read; the manual had excused the first | Nothing is deleted until it is run again | `down_discards_nothing_…`, `down_does_not_take_a_silent_…` |
| The end of a Slurm job had the same blind spot | Read | It waits while its node holds a lease, for 20 s at most | None: the election is too short to aim at |
| A new cluster emptied a `pipeline.toml` in its folder, and replaced another cluster's live mount | Read | Both are refused | `a_new_cluster_overwrites_…`, `a_second_cluster_leaves_…` |
| A path that reached a mount through a link was taken for one from its top, and escaped the check on `save_to` | Read | Links are followed as far as the mount | `paths_reach_a_mount_…` |
| `weir ls` failed if a directory was removed while it ran | Seen | That directory shows as empty | `ls_outlasts_…` |
| `weir wait --timeout 0` denied a committed file | Seen | It has a second to ask | `a_wait_of_no_time_…` |
| Tasks that shared a log garbled each other's messages | Seen | A message is one write | `each_message_is_one_write_…` |

Nothing was found in `status`, `why`, `top`, `doctor` and `salvage`.

## Files as people save them

72 variants of a TOML and a CAPIO-CL pipeline file, and 11 of a host file, had other line ends, encodings, quoting, spelling or missing parts. None was
misread in silence. Fifteen pipeline files were refused with their line, and the five whose meaning had changed drew a warning. A host file with bare
carriage returns is refused as naming no hosts.

## As a newcomer

- The crates show the architecture. Inside `weir-data` the files lie flat, and only its `lib.rs` pairs them up. Following a write took more than a
  dozen files in four crates, in one direction, but nothing named them. [The architecture](../docs/architecture.md#from-one-write-to-one-read) now does.
- A search for repeated runs of six lines found 86 pairs. All but seven are tests' pipeline files or boilerplate, and those seven are tables, constants, or the two
  kinds of event that the second reading kept apart. Two rules had been written twice in too few lines to show: which mount a path is in, and a handle's size.
- No public item is unused. `Blob::make_home` serves only the store's model test.
- The library's new hold on C's stdio was read too. Its layout of `FILE` is right. But a signal ended a ring's wait for room with `EINTR`, on which stdio
  drops its buffer: under a 1 ms timer without `SA_RESTART`, three files of 400 MB were committed 30 to 107 kB short, and reads of committed files failed. Such waits now go on, as
  the mount's do (`a_timer_interrupts_no_call_…`). A signal in their first 20 ms therefore does not end a stall that follows.
- Otherwise, between the second reading and this one, the product gained `unsafe` for `mallopt` and `getsockopt`, both sound; one unbounded queue, of timers like the two
  beside it; and one assertion, on a length inside the store.
