# `until` frees what was opened

## The problem

Release 0.8.0 freed an input for any output, unless it could show that the output came from another version. Four releases added ways to show that: marks on the input, marks on growing outputs,
a trail of 16 inputs passed from file to file, and times. A flag or a large batch still [freed a new input unread](bugs/until-frees-for-last-nights-output.md), and the trail [kept inputs that were done with](bugs/until-keeps-inputs-whose-output-has-committed.md).
A create under `until` took 5.4 to 8.4 ms on a loaded host, against 2.9 to 4.7 without.

## The choice

The burden of proof is turned round. An output records the versions that its tasks opened last, 4,096 to a log entry, and frees those alone. Whatever goes wrong with that record keeps a file.
A create or a removal under `until` asks nothing more of the catalog. That gain was not timed.

A task's standard input counts as opened. So does nothing else that another program did for it.

## `any_version`

Raw data that is kept until its image needs the old reach. It means: whatever has the name when the output commits.

| How to know which came first | Against it |
|---|---|
| Do not ask, and free whenever the output is committed | Last night's image frees tonight's data, a loss that 0.5.0 had fixed |
| The input's leader notes when it has seen the output missing | A flag that comes before its next look frees nothing, by chance |
| The input records what was committed there when it got its name | Kept from 0.8.0, for this key alone |

A file that is older than the key has no such record. Release 0.8.0 compared modification times there, which programs can set. It now stays unless it is opened.

## Saying what stays

A shard's leader already looks at each kept file whose output is committed. It keeps the list of those that it did not free, and `weir status` shows it.
Where names are used again, that includes tonight's inputs until tonight's outputs come.

## What the fault tests' checker asks

The checker at first kept the old rule, that an output which was already growing frees no rewritten input. One night broke that: after a crash of all nodes, a task began its output,
the input was written again, and the task then opened the new version and read all 115,653 bytes of it. weir was right to free it.

For a chain's input the checker now works out, from the times and the bytes, which versions each task's last successful open may have met. A file may go only if the output's task may have met it,
and must go if it surely has. Going by times alone would pass a task that read the old bytes through a trailing view, and would call a file overdue whose output was made without it.
The check of `any_version` is that of 0.8.0.
