# A handle missed its own task's write

**How it showed.** A shell loop read a list of work and appended to it. It read 1 line where a disk gives 3, and exited 0.

**Cause.** A read-only handle went along to its task's new generation only under a lock.

**Fix.** [It always does](../older-handles.md), or gets `ESTALE` if another task's reader shares its pages.

**Test.** `handles older::a_loop_reads_the_work…` and `an_older_handle_…`.

**Cost.** `cat < f > f` empties the file, as on a disk.
