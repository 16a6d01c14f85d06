# Circles of waits

## The problem

Two tasks that each read the other's file waited for ever, and `weir status` showed two ordinary waits. `weir check` refuses only circles that the rules alone make certain.

## Who looks

| Option | Against it |
|---|---|
| Waits go into the root's log | A night has 2,400 readers that wait all the time |
| One node polls all the others | 500 connections every few seconds, on every night, for something that nearly never happens |
| Probes that follow the waits from node to node | A missing file or a directory has no one writer to send a probe to |
| A node asks all the others, but only while it has a suspect | Built |

Steps have ranks, by the longest chain that feeds them. A circle cannot go downhill all the way, so it has a task that waits for a step that is not earlier than its own, or writes an earlier step's file. Only such a
task makes its node look. An ordinary night has none. A search that finds nothing is repeated ever more rarely, and no oftener than 60 ms times the number of nodes.

The answers come from different moments. A node acts only when two searches find the same circle with the same request numbers, and only if the greatest suspect in it is its own. So exactly one task gets the error. In the
tests, three tasks on three nodes are done 3.2 to 3.4 s after the cluster starts.

## What counts as waiting

A task is many processes, and one that waits in the mount says little about the others. `cat b & produce > a` is no deadlock.

- Under `"exit"` the file cannot commit before the task ends, so any one hopeless wait will do.
- Otherwise every thread must be unable to go on. A limit on time or on CPU use would break an ingest that waits 144 s for the sky. So each thread's `wchan` is read, and only sleeps that the task itself must end count: for
  a child, a pipe or a signal. `/proc/PID/syscall` says more, but needs the right to attach.
- A pipe may be the standard input of `weir run`. That is told by comparing the two descriptors.
- A futex or `poll` may have a timer that does not show. Refusing them would miss every program with a thread pool, such as any that loads OpenBLAS. They count after 20 s. A thread that sleeps longer than that on a futex, and would
  then have written what the circle lacks, gets a needless `EDEADLK`. That is an error, and never a wrong result.

A missing file can come from a task that has not started. Without `tasks`, weir cannot know that none will, so such a wait is in no circle.

Where only a busy process stands in the way, the same search is run as if all were idle, and `weir status` names what it finds.
