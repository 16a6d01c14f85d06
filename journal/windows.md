# Reading from a file's own shared memory

## The problem

A ring serves reads in order. Any other read of a committed file was a request to the mount, or a first touch of the page cache, and under `until-read` always a request. One pixel's spectrum through a cube on another node
also waited for a round trip at each plane. And in a container with its own processes, the library could reach no shared memory at all.

## Options

| Option | Outcome |
|---|---|
| Programs read the arena itself | Reasoned. It saves a copy for every read, but [the arena as shared memory](mapping-memory.md) loses its huge pages, shows every file to every program, and outlives its server |
| Every committed file is read from a [sealed copy](sealed-copies.md) | Reasoned. Making the copy takes 0.3 CPU-s/GB, which is more than a ring takes for the whole reading |
| **A ring for reads in order, and a sealed copy once it has been earned** | Kept |

## Windows

A window is a ring that carries no bytes. The program maps the sealed copy, and the ring says for how long it may be read. The server closes it for whatever closes any ring, such as the task's own write or a lock.
So unlike a mapping it needs no `read_only`, and it is the default. Threads read through one side by side.

A request costs about as much as copying 64 KiB. So a handle gets a window once it has made that many requests, which at worst doubles what it has spent, or at once if the copy exists already.

A program under `RLIMIT_AS` gets none. Independent testing showed that the mapping made its next allocation fail.

For `until-read`, each call notes its range in the ring before it counts. The server adds those up when the ring closes, which is before any `close` returns. A gap of 4,096 bytes frees the file and one of 4,097 does not, as through the mount.

On Linux 6.1 such a file got no window, and the mount gave the right bytes. A window's own gain has not been timed.

## Copies for a step that maps many files

Copies stayed for a second after their last use, so a quick step filled its eighth of memory with files that it had finished, and mapped the rest through the mount. Now an unmapped copy makes room, and hands its loan on,
so that the arena does not take pages back only to give them up again. While a step maps one file after another, the next two in the directory are copied ahead, if they are on the node or being gathered.

## Strides

After three equal steps, a handle asks for the next reads of that size and step. It goes no further ahead than it has come, and at most 128 steps. The kernel rounds cached reads to pages, so steps may differ by one page, and 8 KiB more is then asked for on each side.

## Containers

The library opens a server's memory through `/proc`. Where that does not show the server, it now asks through an abstract socket. Each side checks the other's user, and the server answers only a process that has used its mount,
so that a container without the mount cannot guess its way to another's rings. Independent testing got nothing as another user, even one that had read through the mount. A container with a network of its own as well still uses the mount.
