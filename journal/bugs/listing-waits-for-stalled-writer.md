# A listing waited for a writer that only its reader could give room

**How it showed.** On a full cluster, a reader's `cat raw*` waited for the rest of the directory, while its writer waited for room that only this reader could free. Neither got an error.

**Cause.** A listed reader's listing waits for the tasks that may still be filling the directory. The search for circles through room did not count that wait.

**Fix.** A node that stands still asks what each running task waits for. If it is full of a lister's inputs under `keep` rules, and no reader under such a rule is at work, that listing
[goes on](../when-a-listing-ends.md) after 10 s with what is there. The folder is sealed, so a stalled writer that had more for it gets `EPERM`. A listing that would free nothing gets `EDEADLK`.
A shell then passes the pattern on as a name, so a failed task does not wait for a missing name with a wildcard in it.

The first fix gave every such listing `EDEADLK`. That stopped pipelines whose writer had nothing more for the folder, as when it is stalled in its log.

**Cost.** A pipeline that globs one scan at a time from a folder that cannot hold the night loses its writer. It needs `poll`, a directory rule, or inputs that it opens by name.

**Since 0.9.0,** [only the pipeline file ends a wait](../when-a-listing-ends.md). Every such listing gets `EDEADLK`, and its writer loses nothing.

**Test.** `memory listings`.
