# A retry's line refuses for a script's log outside the mount

A script's standard output was a file on an ordinary disk, still empty when a task started. The task was lost, and the script printed more. The task's line from `weir retries` then refused with `--needs stdout`. 0.10.0 ran it.

**Found by** running the reproducers of bugs that earlier releases had fixed: `retries-fail-after-drain`. It passes if the script prints into a pipe.

**Cause**, from reading. The file looks like the task's own `> FILE`. Since [lines restore their streams](retries-line-drops-streams-and-variables.md), one refuses where that would replace bytes that may be another's.

**Open.** No fix was tried. The refusal loses nothing, and says how to go on.

**Test.** None yet.
