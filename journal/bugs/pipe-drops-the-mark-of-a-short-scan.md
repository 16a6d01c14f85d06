# A pipe drops the mark of a short scan

**Found by** independent testing of the guards and the admitted limits: `pipe-drops-the-mark-of-a-short-scan`.

**How it shows.** An image of a short scan that is piped out of its task, as by `weir run … | gzip > FILE`, has no mark. Put the pipe inside the task.

**Cause**, from reading the code. Marks follow tasks and the mount's files. The program at the pipe's other end is another task, which has read nothing in the mount. A pipe inside the task avoids it.

**Fix.** When a marked task ends, its `weir run` still has the pipe open, so the rest of the pipeline is still running. Those processes are found in `/proc` by their standard input, and they and their outputs are marked.

That missed files that commit before the task ends, as with `| split` and `| sed Nq` (`pipelines-early-files-have-no-mark`). So the pipeline is also marked as soon as the task is, before the task gets the bytes.

**Cost.** Two looks at each of the host's processes, for a marked task whose output is a pipe. A job's log that is written through `tee` is marked too, as one that is written directly already was.

**Open.** Bytes that leave the host, pass through a socket or are kept in a variable cannot be followed: the program that writes them has nothing in common with the task that weir can see.
Nor is a file marked that is written through another node's mount, or by a short program that a loop in the pipeline starts.
`cp <(weir run …) FILE` is missed too, since that pipe is nobody's standard input. So is `cat image | gzip` outside a task, where `gzip` may not have started when `cat` opens the image.

**Tests.** `firing marks::a_mark_follows_a_pipe_out_of_its_task` and `a_mark_reaches_a_pipelines_files_that_commit_before_its_task_ends`. Those in `open marks` are marked as known to fail.
