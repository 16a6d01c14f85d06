# A pipe drops the mark of a short scan

**Found by** independent testing of the guards and the admitted limits: `pipe-drops-the-mark-of-a-short-scan`.

**How it shows.** An image of a short scan that is piped out of its task, as by `weir run … | gzip > FILE`, has no mark. Put the pipe inside the task.

**Cause**, from reading the code. Marks follow tasks and the mount's files. The program at the pipe's other end is another task, which has read nothing in the mount. A pipe inside the task avoids it.

**Open.** No fix has been tried.

**Test.** `open marks::a_mark_follows_a_pipe_out_of_its_task`, which is marked as known to fail.
