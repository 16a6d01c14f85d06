# A listing waited for the writer that had started it

**How it showed.** A writer's task wrote some files, and ran `weir run` for their reader. The reader's `cat raw/*` hung, with no error.

**Cause.** The listing waits for the writer step's running tasks, and this one was waiting for the reader.

**Fix.** A listing [goes on without](../when-a-listing-ends.md) a task that has started its reader and can do nothing before that ends. One that has put the reader in the background and works on is still waited for.

The first fix looked only for a chain of single children on the reader's node. It left the hang for a step with `tasks`, a pipe, a thread, another local node, and two writers that each start a reader.

**Cost.** The listing takes about a second. A launcher that waits through `ssh` or `srun`, or with a timer, shows nothing of what it waits for: there the listing gets `EDEADLK` after 10 idle minutes.
Counting Python's timed `wait` as waiting was tried, and passed a launcher that paced its writes with it.

**Related.** A review found the fault with the timed `wait`, as `listing-passes-a-launcher-that-waits-with-a-timeout`.

**Since 0.9.0,** [only the pipeline file ends a wait](../when-a-listing-ends.md). The wait is back, unless the folder has a directory rule or the reader polls.

**Test.** `readers loops`.
