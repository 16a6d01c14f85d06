# Launching over ssh and in Slurm

The example once started its three steps in the same instant. In one run of six, a host's `slurmd` then stopped answering in the middle
of a launch, before weir was involved. We did not find out why. The example now starts them a second apart.

## The problem

One command has to put a server on each of up to a thousand hosts, name the ones that fail, and under Slurm leave nothing behind.
Hosts may share no disk, the address on an interface is known only on its host, and paths may hold spaces or `$`.

## One order on standard input

ssh joins its arguments into a shell line, so every flag passed that way is a quoting bug waiting, and a secret there shows in `ps`.
The options, all reasoned and only the last built:

| Option | Against it |
|---|---|
| `ssh HOST weir up --cluster DIR --node NAME` | needs a shared disk or `scp`; quoting; cannot learn the address before the folder is written |
| One `srun` for each host | a thousand `srun` processes on the first host, and a thousand steps in the accounts |
| `weir on-host`, reading one JSON order | one more hidden command |

`srun` sends its input to every task, so the same order and the same far end serve both launchers. A new cluster takes two rounds:
the hosts describe themselves, then get the folder and start. That costs a second login, and gives defaults that fit the smallest
host and not the login node, and an error for a wrong interface or release before anything has been made.

Mounts default to `/var/tmp` and not the cluster's folder. A stopping server swaps its mount point for a link, and on a shared disk
that would pull the mount from under the other hosts. One path for all hosts matters because MPI ranks pass paths to each other.

## The end of a job

Slurm sends SIGTERM to every process of a step at once. A server's answer to SIGTERM is to leave the cluster, so a script that
simply ended would lose results that were committed but not yet copied to `save_to`. And a server that crashed earlier leaves its
dead mount on purpose, with nobody to remove it. So the `weir on-host` process stays in the step as a keeper, and the servers under it
ignore SIGTERM. The keeper waits up to 20 s for the copies, then kills, unmounts and wipes.

Files are discarded, not saved: the next job gets other hosts, and saved memory in `/var/tmp` would be litter that nobody can reach.

The tests use Debian's Slurm 22.05 with `proctrack/linuxproc`, on hosts made of namespaces. Real sites use cgroups, where the end of the
script also kills the `srun` that `weir up` left. The test imitates that by killing it, and the keepers still get their SIGTERM. It
kills `srun`'s helper process first. By Slurm's design that helper cancels the step with SIGKILL if it outlives `srun`, which would
leave dead mounts; but a cgroup kills both within microseconds. Killing `srun` first, as a cgroup would, left nothing in 10 jobs of 10.

## Tasks under launchers

`weir run -- srun CMD` looks right and is silently wrong: the ranks are children of `slurmstepd`, so they have no step, and a reader
gets `ENOENT` where it should wait. Passing the step in the environment would give them a role but no exit status to count. It is refused.

## What went wrong

- Each host's `weir up` ended by surveying every node, in a loop. On 500 machines that was 250,000 TLS connections at once. A host
  that starts only its share now asks its own nodes and three others.
- The check that all nodes agree on encryption looked only for local servers, so from a login node it passed with the cluster running.
- A user who could not open `/dev/fuse` was told "cannot mount … Permission denied", which points at the folder. Found by running as `nobody`.
- A host's cause under Slurm was taken from `srun`'s first error, which on two cores was often another host's. Lines are now matched by task.
- `scripts/demo` built only `weir` and not the telescope. Every working tree had both, so only a fresh clone showed it.
- Tests find their processes by a mark in the environment, which sshd overwrites. Each test host has its own PID namespace instead,
  and that gave a real loss of a host for nothing: kill its first process.
