# Commands and launching

## Who answers a command

`weir status` matters most when nodes are dead, paused or without a quorum, which is when a design
that asks "the cluster" hangs. A command is therefore a client that dials nodes itself.

| Option | Why not (reasoned) |
|---|---|
| Ask the local server, which asks the rest | A paused or dead local server is the common case, and a login host has none |
| Read the roster only | After a crash the roster is wrong until the retirement is logged, and after a pause for 10 s. `healthy` would lie just when scripts ask |
| **Ask every node, and compare with the roster** | Chosen. It costs one TLS handshake a node |

`weir status` asks the catalog through the first node that says it is serving, and through two more at 250 ms
gaps if that gives no full answer. So silent nodes' 2 s run alongside the catalog's 1.5 s, and not before.
Counts from a catalog that answered in part are given with `catalog.complete = false`. `null` would be more
honest, but breaks every script that compares a number.

## A mount must never be a bare folder

`auto_unmount` turns a dead server's mount into an empty local folder, where a writer succeeds and its
data goes nowhere. So the dead mount stays. Restarting has the same hole between unmount and mount.

| Option | Result |
|---|---|
| Make the folder beneath unwritable | Root ignores the mode, and `fusermount3` needs it writable. Readers would still see an empty directory |
| Make the mount's path a symbolic link, and swap it | Atomic without root, but `mountpoint`, `df` and `/proc/mounts` no longer name the path that users were given |
| Mount on top of the dead one | `fusermount3` refuses a path that it cannot `stat`, and dead mounts pile up |
| **Mount at a staging path, `move_mount` it beneath the dead one, detach the top** | Chosen at first. It needs root and Linux 6.5, and [an exchange of names](old-kernels.md#a-mount-that-is-never-a-bare-folder) has replaced it |

Without those, the gap remains. The server then holds the folder open across the mount, and refuses to
go on if anything was written into it, so that nothing is hidden. 
A test calls `stat` in a tight loop through five kills and restarts, and never sees `ENOENT`.

`weir down` first just removed the folder, on the guess that `ENOENT` would stop programs that outlive it. The
fault tests showed otherwise: `mkdir -p $WEIR_MOUNT/scan` made it again, and the task wrote to the local disk.
Killing the node's tasks would miss programs outside `weir run`. So a stopped node leaves a link to a name
under `/proc`, where nobody can create anything. As root, link and mount change places by one `RENAME_EXCHANGE`,
from a thread in a mount namespace of its own, since the kernel will not rename a mount point that the caller can see.

## Ports

Test suites start dozens of clusters at once and kill their nodes. A dead node's port must stay free, or
its restart fails, and its peers see another cluster's server where they expect a refusal.

- Ports from the kernel are in the ephemeral range, where any outgoing connection can take them.
- An address of its own in 127.0.0.0/8 for each cluster has no collisions, but surprises firewalls and tools that assume 127.0.0.1.
- **Aligned blocks of 8 ports below 32768, taken only if all 8 are free.** One live node protects its
  neighbours' ports. An abstract socket claims the block until the servers listen, and leaves no file behind.
  If a port is taken while the whole cluster is down, `weir up` moves it to a new block.

That last rule first judged "down" by the locks in this folder's `data_dir`s. A test with one copy of the
folder for each node showed it taking its own peers for squatters, and splitting the cluster. It no longer applies with `--node`.

## Stopping

`weir down` is two rounds, persist and then stop, because the failure to plan for is a full disk: it must
be found while every node still holds its memory. A commit can be logged between the rounds, so each server
saves again after its port has closed. The first version saved before closing it, which left a window in
which both holders of a new file missed it; that was found by reading, not by a test.

Pending `save_to` copies first got 20 s without progress. One large file on a slow disk takes longer, and with
`--discard` that loses a result. Now copies that are failing get 5 s, and ones that are only slow get 10 minutes.

`--discard` deletes weir's own names in a `data_dir` and never the folder whole, since `cluster.toml` can be edited to point anywhere.

## weir run

It is synchronous, with no TLS and no threads: a Unix socket, `signalfd` and `wait`. The socket is reached
as `/proc/self/fd/N/control.sock`, which keeps file permissions and has no 108-byte limit. An abstract
socket has no limit either, but any user can squat on its name.

The command gets SIGKILL if `weir run` dies. Left alive, it would be adopted by init, belong to no task,
and go on creating files as a stranger to the rules.

## Figures

Measured in an optimised dev build, on 32 cores shared with other work (load average 35), so they are rough.

| | |
|---|---|
| `weir run -- /bin/true`, median of 100 | 9.9 ms; the program starts in 1.8 ms, and the rest is presumably its two root-group entries |
| `weir status`, 4 nodes, median of 100 | 36 ms |
| `weir up`, `status` and `down --discard` of 100 nodes without mounts, once | 0.42 s, 54 ms and 0.16 s |
| `weir status` without a quorum, once | 1.5 s |

The guess was that handshakes dominate `status`. A profile shows that most of its CPU time is aws-lc gathering
jitter entropy, once in each process. That is one more reason for `weir run` to use no TLS.
