# Freeing only on evidence

`keep` was part of 15 of the 31 known losses of 0.11.0. A success freed what its task had read unless one of many checks objected, and those checks guessed where its result had gone:
into a file that a shell had opened, down a pipe, through `tee`, or outside the mount. A job's log and a loop's only output get the same calls, so each fix for one broke the other.

## The rule

An `"until-read"` file goes only if the task that read it has an output under a rule of its own step, and has lost none that it began. A step whose results go elsewhere says `sink = true`.
A reader that is neither is refused. Rules that a cluster has stored still open, and free nothing for such a reader. Under `until`, only the first task that opened the output counts.

This deleted most of the survey of a task's pipeline in `/proc`, the share of a node's room for provisional successes, the guard on a log, and the excuse for files that a step's tasks share.
Logs that hold a guard still replay, and it still binds.

An input that stays for want of a result gets a note in its list of readers that stands for no reader, so `weir status` can name it with no new record. By the same note it moves to the overflow, if there is one.

## What it costs

| Pipeline | Now |
|---|---|
| A reader's outputs have no rule | Needs a rule with its `writer` |
| A reader only checks, or writes outside the mount | Needs `sink = true` |
| A task skips its chunk | Keeps it, and status names it |
| A loop prints into one file | Keeps all its inputs until that commits. Before, it kept an eighth of a node's room and guarded the file |
| `weir run … \| gzip > out` | Frees nothing, until the pipe is inside the task |
| Tasks replace a lock file under their outputs' rule | Keep their inputs |
| Several tasks append to one `until` output | Only the first one's inputs go |

## Options

| Option | Why not |
|---|---|
| Also drop the wait for a log's second copy | It is no guess, and costs one round trip. Without it a sink could free an input whose only row is on one node |
| Count a task's own removal of a ruled output as a loss | Every program that writes a draft beside its output, and removes it, would free nothing |
| Keep every ruled output that its step removes until the task succeeds | An earlier try, whose code was not kept, did so. Testing found two new losses in the code that puts such an output back, and a task that removed outputs to make room could wait for ever. Now [a repeat keeps its own](bugs/retry-of-a-lost-task-destroys-outputs-of-freed-inputs.md) until it needs their room, with the code that was there. Other tasks' outputs keep the limit of a 32nd |

## Not done

A [moved ticket](bugs/moved-ticket-frees-a-failed-attempts-input.md) is as before.
So is a full disk, in a [power cut after a freeing](bugs/power-cut-after-a-freeing-takes-both.md).
