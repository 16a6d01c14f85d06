# Ordinary users on a distribution's kernel

## The problem

Every test ran as root on Linux 7.3. On Debian's 6.1, as an ordinary user with `ptrace_scope = 1`, the README's example
failed and 24 of 113 readers did not get their file. Nothing in the suite could have noticed.

## Running tests there

`scripts/old-kernel` boots a kernel under qemu. The guest's root is the host's, read-only over 9p, under an overlay in memory. So a
test binary runs where it lies, with the host's compilers and interpreters, and there is no image to build or keep current.
A boot takes about 10 s. The processor is emulated, so that no host needs KVM.

Three things failed on the way. `chroot` makes the kernel refuse user namespaces, so the guest uses `switch_root`. The tests' folder was
first a tmpfs, which has no `O_DIRECT` on 6.1. And one run of the readers' table took 153 s on 8 emulated cores of a busy host,
which is why a small host leaves out the readers that start Java, Node or numpy.

## A mount that is never a bare folder

Without root, a restarting node unmounted and mounted again. A program in between wrote to the local folder, and succeeded.

| Option | Verdict |
|---|---|
| Mount on top of the dead mount | Reasoned: `fusermount3` has to look at the mount point, and a dead one does not answer |
| Leave the folder beneath at mode 000 | Reasoned: `fusermount3` needs it writable, so the gap only shrinks |
| Make the mount's path a link, and swap the folder that it leads into | Atomic on any host. But `find`, `du` and `tar` do not follow a link that they are given, and would exit 0 having seen nothing |
| Mount beside it, and exchange the two names from a namespace that sees neither mount | Chosen |

The kernel refuses to rename a mount point only if the caller's namespace has a mount there. A user's own namespace cannot
unmount what it inherits one by one, but it can `pivot_root` away from all of it, and still rename through a descriptor.
Root unmounts the two, since `pivot_root` fails on a diskless host. That replaced `MOVE_MOUNT_BENEATH`, which needed Linux 6.5.

**Where user namespaces are forbidden,** as by Ubuntu 24.04's AppArmor policy, nobody can rename a mount point. Anyone can rename a folder above one. So
a mount that is alone in its parent is replaced while a link that leads nowhere stands in for that parent, and hosts' default mount is now alone. The folder beneath
has mode 000 once it is covered, which closes the gap at a stop on any host.

Nodes on one machine [get a parent each](bugs/restarting-mount-is-a-bare-folder.md). A mount that shares its parent is still a bare folder while `fusermount3` runs, and a server refuses to start over files that
were written then. That cannot be mended: `fusermount3` demands a writable folder under the final name, and to move the parent would fail the programs that use it.
Mode 300 would at least refuse a listing, but fuser opens the folder for reading.

## A death that nobody saw

Before Linux 6.15 a reaped process has no status, and a set-user-ID or undumpable one shows 0. A file that such a process kept open was committed if its task exited 0,
so `writer || true` hid a crash. It now fails unless the status is known, so the status has to be found for healthy writers.

| Source | Verdict |
|---|---|
| `weir run`, for what it reaps | Kept. It has the command and orphans, but not what a shell reaps |
| The kernel's process connector | Kept. It reports every exit to any user since 6.6, which is also the first kernel that maps a growing file. Not inside a container |
| Tracing the writer | Reasoned. It is refused for just the hidden programs, and stops the others at each signal |
| A descriptor that every process inherits, so that each exit sends a FLUSH | Reasoned. It costs each process a request, and Python closes it in its children |

A RELEASE that is merely late no longer raises a doubt, since a loaded server would then fail healthy files.

## An append that is not one

`RWF_NOAPPEND` shows only in the caller's system call, which is hidden under `ptrace_scope = 2`, and under 1 outside `weir run`. Such a write appended. The kernel puts a true
append at the size that it last knew, which is between the end of its last write on that node id and the file's size. A hidden write anywhere else is now refused.

Inside that range, which is empty unless another writer has added bytes since, the two requests are the same in every field. To refuse both would break concurrent `>>`, so it appends.

## A guest that panicked

One boot of three, on a loaded host, died on an `int3` in `sched_clock_cpu`. Linux patches its own code by way of a breakpoint, and qemu 7.2's other processors can keep
a translation of it. Nearly all patching is done while booting, so the guest boots on one processor, with `tsc=reliable`, and starts the others afterwards.

## Who dies when memory runs out

The kernel kills the largest process, and in a job that is a server. Lowering a server's score needs root. Raising a task's does
not, so `weir run` sets `oom_score_adj` to 1000. With 16 tasks of 200 MB in a cgroup of 3.6 GiB on Linux 6.12, one task died and no server.
