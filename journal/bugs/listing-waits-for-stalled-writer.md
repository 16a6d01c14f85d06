# A listing waited for a writer that only its reader could give room

**How it showed.** On a full cluster, a reader's `cat raw*` waited for the rest of the directory, while its writer waited for room that only this reader could free. Neither got an error.

**Cause.** A listed reader's listing waits for the tasks that may still be filling the directory. The search for circles through room did not count that wait.

**Fix.** A node that stands still asks what each running task waits for. A listing that waits for a stalled step, or for one that waits for such a step, gets `EDEADLK`. That is after 10 s if the node is
full of the lister's inputs under `keep` rules and no reader under such a rule is at work, and otherwise after 10 minutes.
A shell then passes the pattern on as a name, so a wait for a missing name with a wildcard in it is ended likewise.

Listing what is there so far was turned down. The stalled writer may have more for this folder, and the reader's success would free its inputs for good.

**Test.** `hangs listings`.

**Cost.** A pipeline that listed a part of its inputs on a full cluster, and so drained, now gets an error. It needs `poll`, a directory rule, or inputs that it opens by name. The protocol has one more question.
