# The shape of the mount

Eleven of `weir-mount`'s top-level files imported each other in a circle, and an `open` went back and forth through eight.

A first mend made layers: `fuse`, `commands`, `calls` and `state`. A newcomer then walked a `write` to its `read`, a create to its commit and a
death to its `EIO`, and got through each only with a map. `calls` was a flat folder of 30 files, and the circles had only moved into `state`. They were
also better hidden: `Call` had methods in 33 files, and a method needs no import, so nothing showed who used whom.

| Option | Verdict |
|---|---|
| Layers, with every call a method of `Call` (f921c99) | Tried. See above |
| Folders by topic, each with its records and its calls | Reasoned. Every topic would import the request, and the request every topic |
| A crate for tasks and growing files | Reasoned. Growing files know of RELEASE and of rings, and tasks of locks, so the cut would not have followed the kernel's side |
| **Calls by topic, above records by topic; a call is a function that takes `Call` (chosen)** | `Call` is one file. Every use is an import, so the order can be checked |

## The circles that were real

The first mend had said that tasks and growing files must know each other. One direction of each pair turned out to need very little.

| Pair | What one side needed | Now |
|---|---|---|
| A task and its growing files | To fail them, and to tell them of its end | The trait `Output` |
| A growing file and the whole mount | Its node, and the table that it is in | `GrowingFiles` |
| A file or a task, and its handles | Nothing: they only kept lists for other handles | Handles share those lists among themselves |
| A file and the ring that writes to it | How far the ring has got | The trait `Log` |

The move was a script, which cut files into items and wrote their imports afresh. Four files got another's opening comment that way, which no
compiler notices.

## What left the crate

Waiting for a path, and knowing which of a task's files are logged, need no kernel: they are in `weir-node`. Reading io_uring's state is in `weir-process`, and
remembered failures in `weir-tasks`. The server's half of `weir run` and the guesses about programs stayed, because they use the mount's tasks and callers.

## A second newcomer

With only the folders' names, both kinds of death were followed without a wrong turn. The create's path was right, but for a choice among three files named `create.rs`, and between
`close.rs` and `closing.rs`. The `read` took one wrong turn, into `request.rs`. Those files were renamed, and nobody has walked the paths since.

## Keeping it so

`cargo modules dependencies --acyclic` looks for a circle among all items before it applies any filter (read in 0.27), so it cannot be asked about
modules alone. `scripts/circles` reads the imports and gives them to Python's `graphlib`. `scripts/lint` runs it on every crate but the simulator and the fault load, which have a circle each. It does not see a method that is called without an import.
