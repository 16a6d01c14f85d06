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

**The gap remains** where user namespaces are forbidden, as by Ubuntu 24.04's AppArmor policy. `weir doctor` says so, and a server
refuses to start over files that were written into the gap.

## Who dies when memory runs out

The kernel kills the largest process, and in a job that is a server. Lowering a server's score needs root. Raising a task's does
not, so `weir run` sets `oom_score_adj` to 1000. With 16 tasks of 200 MB in a cgroup of 3.6 GiB on Linux 6.12, one task died and no server.
