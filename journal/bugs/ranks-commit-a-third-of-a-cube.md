# One rank of three commits its third of a cube

**Found by** a trial of real nights: `ranks-commit-a-third-of-a-cube`.

**How it shows.** Three ranks on three nodes, each under its own `weir run`, write their planes of one cube through MPI-IO. Two get `EBUSY`. If the first ends before `mpirun` stops it, its plane commits, and the next step reads that with status 0.

**Cause.** One node at a time writes a file, and each rank is a task by itself. Nothing ties the file to the ranks that were refused.

**Open.** To fail a file for any refused writer was weighed by reading, and turned down. A task that races for a name, or tries a database again after `EBUSY`, makes the same `open`. It would destroy its rival's good file, which may be data that cannot be recorded again.
The ranks must declare that they are one task, with [`weir run --join`](../ranks-as-one-task.md). Any `EBUSY` then fails that task, and all its files.

**Test.** `work ranks` has that case. There is none for ranks that do not join.
