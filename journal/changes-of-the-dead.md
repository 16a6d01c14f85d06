# The last change of a killed program or a dead node

A lock's next holder, and a task's retry, rely on this: all that their predecessor began has taken effect, or never will. That failed for [a killed program](bugs/killed-programs-rename-comes-late.md) and for
[a dead node](bugs/dead-lock-holder-undoes-its-successors-update.md). The options were weighed by reasoning, and only the chosen ones were built.

## A killed program

| Option | Verdict |
|---|---|
| Let no signal end a change, as on a disk | A program could not be killed while its shard has no majority. A parent that holds the lock would still die before its `mv` |
| Only give up what has not been sent | A request that is on its way, or that is asked again, could still come late |
| Have each unlock wait for all of its node's changes | One task's slow rename would give other tasks' `LOCK_NB` a needless `EAGAIN` |
| Give up what has not been sent. Have locks and the task's end wait for the rest | Chosen |

The kernel does not say which lock guards which change. So all of a node's locks wait, but only for changes whose callers have been killed.

## A dead node

| Option | Verdict |
|---|---|
| Send the roster's version with each request, and have a shard follow that far first | A read from a node's own view sends no request, so the next holder could read the old file and then overwrite the late change |
| Have the lock's grant name the roster that its shard follows | It saves a round trip, but needs a new field, and so would leave level 11 unmended |
| Bring the roster up to date after each grant, and ask every shard once for each change of members | Chosen |

## The cost

- Each lock that goes to the catalog, and each `rmdir` or move of a folder, takes one more round trip, to the root group. A node's callers share those.
- After a node has been retired, other nodes' locks wait until every shard has heard of that. While some shard has no majority, they go on waiting.
- While a killed program's change waits for a shard, so do its task's end and its node's locks.
