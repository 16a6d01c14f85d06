# A server that comes back

A crash of one server ended its node's ingest and workers for the night, and so did a restart for an upgrade. The node's bands were lost from then on, and every later scan waited out its deadline.

## The mount

| Option | |
|---|---|
| Mount again at the same path, as `weir up` does | Not chosen. Until then each call fails at once, so a program that skips a failed chunk would run through the night's names in that gap. The device number changes too, which turns the preloaded library off, and a container keeps the dead mount |
| Keep the kernel's connection, and hand each server's whole state on | Not built. Open files need not survive, and their bytes are in the server's memory anyway |
| Keep the connection, and refuse all that the last server gave out (kept) | Calls wait. Little has to outlive a server, since the kernel caches no name |

The kernel fails a request when the device from which it was read is closed, and ends the connection with its last device. So a clone that is never read keeps the mount, and holds no call up for ever (mount `kept/`).

- fuser begins every session with INIT. The next server replays that request on a socket, and then puts the device in its place.
- Each server numbers its FUSE inodes and handles in a range of its own, so an old number only ever gives an error.
- A committed file's FUSE inode is its own number, which the next server would give again, to a later generation, over the old pages. A new FUSE generation would part them, but the kernel's FORGET of the old one would then count against the new.
  So a counting filter of 256 KiB in shared memory has the numbers that are out, and a later server gives such a file an ordinary id. That only costs it the kernel's cache of attributes.

`weir restart` is an `exec` with the same descriptors. It therefore works under any launcher, or none, and on any host, with no ssh.

## The task

A task that goes on is a new attempt of the lost one, around the same programs. So nothing about a lost node's fence or files has changed. It differs from a repeat in that nothing is restored or taken back.

What only the dead server knew is whether the task held a lock or carried a mark. Each such task has a ticket in the shared memory, which is voided before it is given either. Keeping the marks themselves was not built: a growing input may be marked after it was read.

The root decides the rest: no repeat, no fence, no end of the step. A step's only task would have ended it by its loss, a moment before it came back. So such a loss does not count for 30 s. If the node is gone for good in a night's last 30 s, its step ends that much later.

A pause that retires the node takes the same way: the server hangs up on its `weir run`, which begins again.

## Figures

Each is one night of twelve scans on twelve servers, with sixteen chunks of 8 MB every 2 s, a deadline of 2 s, and every byte checked. The seven cores were 85 to 99% busy, and the build was for debugging. Before, an ingest node's four bands were lost for the rest of the night.

| Fault | Chunks lost | A healthy writer's longest call, ms | Latest image, s |
|---|---|---|---|
| An ingest server is killed | Its 4 open ones | 78 | 2.2, for the short scan |
| It is paused for 12 s | Its 4 open ones | 106 | 2.2; four more scans fired short before its late chunks came |
| A calibration server is killed | None | 82 | 0.3 |

## What is left

- A current directory below the top of the mount stays stale. Keeping it needs the last server's table of directories.
- A task that ends while there is no server fails, even if it has lost nothing.
- A task that follows a growing file does not go on, and nor does one with a lock, such as HDF5 takes on the file that it writes.
- A change of `--allow-other`, or of what weir asks of the kernel, makes a new mount.
