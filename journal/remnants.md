# What is left of a failed task

## The problem

A process belongs to the task of the nearest `weir run` above it that its server knows. A soak on three nodes showed a listed reader getting the end of a
directory that had not fired. Its server had been killed and restarted while the task ran on. The new server had never heard of that `weir run`, so it took the task's
processes for outsiders, who never wait. A script then reproduced the worst of it in 3 s: an image made from half of its inputs was committed under `"exit"`.

The same happened when `weir run` was killed, or the command failed, and a child first touched the mount afterwards. The old tests had missed it because their
processes stood in the dead mount, where every call fails. A path from the root leads into the new one.

## The options

Only the last was built.

| Option | Against it |
|---|---|
| `weir run` kills its descendants when the server hangs up | It cannot if it is itself killed or stopped, and it races with the restart |
| The new server looks for a `weir run` among the ancestors | None is there once it has been killed |
| A variable in the environment | `env -i` drops it, and `sbatch` carries it to processes that are no part of the task. Reading it can wait for a process that is waiting for the mount |
| A cgroup for each task | It needs root or delegation, and Slurm owns them |
| A tag in the soft `RLIMIT_LOCKS` | It borrows a limit, though one that Linux does not enforce. A site that sets a hard limit there loses the protection, and the log says so |

The server sets the tag on `weir run` before the command starts, so the protocol is unchanged. The tag names the mount and the task. A process in no running task is
refused if its tag is of this mount, and its task is not one that this server saw succeed. What a successful task leaves running works as it did.

The first version hashed the path at which the server mounts. That is a fresh one for each start, moved into place afterwards, so no tag survived a restart. The test caught it.
