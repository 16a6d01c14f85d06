# Reading what a failed job has left

**The problem.** Snakemake's `log:` and Nextflow's `.exitcode` are written by the job that fails, so they fail with it, and the manager got `EIO` where it looks for the cause. Under `weir work`, the message was in one of 500 workers' logs.

## `diagnostic = true`

| Option | Why not |
|---|---|
| Commit such a file however its task ends | It would say `committed` of a log that was cut off, and a lost node's could not commit at all |
| Let anybody who is no listed reader read any failed file | A program outside the rules would take half a result for the whole |
| **Serve what survives, where a rule says so** | Chosen. It uses the reads of `weir salvage`, and the state stays `failed` |

A listed reader still gets `EIO` and fails, also through a descriptor that it has inherited. Otherwise it could ignore the error and commit a result.
Nothing else may depend on such a file. A directory does not count it, it is no result that frees an input, and `weir check` refuses an `after` or `until` that names it.
Whether a name counts used to depend on the directory's rule alone. It now takes the file's rule too, so new rules that only add this key make a shard count again.

## The end of standard error

A worker's tasks share its standard error, so each gets a pipe, which a thread passes on. If standard output goes to the same place it joins that pipe, to keep the order of lines.
A daemon that outlives its attempt would die of `SIGPIPE`, so the pipe is then handed to `cat`.

A task of `weir run` keeps its streams as they are, since weir and its programs both tell much from them. If its standard error is a file, the end of that is read back. It may then hold other tasks' lines.

The last KiB goes to the root group with the task's failure. It is dropped once failed tasks fill a quarter of their 8 MiB, since retries need those records more.
