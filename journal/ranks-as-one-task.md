# Ranks as one task

Each rank of an MPI job was a task of its own. A job that lost one rank left the others' planes committed, and its retry could mix two runs. Under `weir work`, ranks on other nodes were outside the attempt altogether.
[`weir run --join`](../docs/ranks.md) makes them one task.

## What was built

The ranks of a task on one node are a *branch*. It has an id of its own, so that it is fenced and lost like any task, and the attempt of its *head*, so that its files are signed as the head's.
A branch lives through the same [order of duties](a-tasks-life.md) as an attempt of `weir work`, whose outputs already wait for one decision.

1. The first rank on a node asks the head's node what the task is, and logs the branch in the root group. Later ranks there cost no request.
2. When the head's command has exited 0, it logs a close. Each branch then seals its outputs, and logs them with what it has read.
3. The head logs its success, which the root group refuses if a branch has failed or is lost. That one entry decides all outputs.
4. Each branch commits its own. Those of a branch that is lost by then are committed by their shards, as a lost attempt's are. Inputs are freed only when all have reported.

A task with no ranks pays nothing. One with ranks pays three entries in the root group for each branch, and two for itself.

## Options

| Option | Why not |
|---|---|
| A branch for each rank | 64 ranks on a node would log 64 times as much, and could not share a file as they do on a disk |
| Seal a rank's files when it exits | A later rank on its node may write them again, as a solver's second pass does |
| Send a rank's calls to the head's node | All bytes would cross one link |
| Let ranks wait for each other's commits | Those come only after the task's success, so the wait would never end. They read at the writer's node |
| Trust this node's view of a name | MPI orders ranks outside weir, so a rank may know of a file before its node does. Each look asks the shard, unless the name is another step's |

## What it costs

- Ranks pass bytes to each other outside weir. So every output gets the marks of all, and counts as made from whatever any has opened under `until`. The order of an open on one node and a close on another is not known.
- One node writes and renames each file. Programs ignore a failed `MPI_File_open`, so any `EBUSY` fails a task with ranks.
- An attempt with ranks is never moved, since its launcher's side effects cannot be restored.

## Checks

In `weir-sim lives`, half of all runs have a rank on a random node write one of two outputs. Under crashes, pauses and repeats, a freed input always has both outputs of one run.
`work ranks` runs Open MPI's `mpirun` under `weir work` and kills a rank's node. `hosts slurm` does the same with `srun` and `mpirun` in a Slurm job. No run had more than a few ranks, and none was timed.
