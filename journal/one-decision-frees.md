# Freeing only on what cannot be taken back

Independent tests of 0.10.0 had 23 scripts in which weir itself destroyed raw data or a result, often with no fault. They had four causes.
Three records each decided for themselves that a task had succeeded. "Committed" had five exceptions, of which each caller knew a few. A match was known by its path. And versions in different shards had no order.

## One record of a success

| Option | Outcome |
|---|---|
| Hold successes back in `weir down`, as commits are | It mends one route. The loss of two nodes, or a stop with no `save_to`, would do the same |
| Log the success after the commits | Outputs could no longer commit all or none when their node dies |
| Make it provisional until the commits are reported | Chosen. Tasks that leave growing files already had such a pledge, and one function now settles both |

A repeat can still take a final success back, while a second reading step has yet to run.

| Option | Outcome |
|---|---|
| The shard asks the root group before it frees | A repeat can start between the answer and the freeing |
| The root group remembers what each success has read | Its memory would grow with the night's files |
| The file notes the task, and the repeat tells every shard | Chosen. Only repeats pay |

## A match whose input is freed

The first idea was for the queue to remember every version whose success had freed something, through resets. That would silently skip a match after `weir reset STEP`, although a second reader had kept its input.
The second was to trust the rule: a file that `"until-read"` has freed must have had this step's success. But an attempt may read its neighbours, whose own matches would then be skipped with status 0.

So each attempt looks at the files themselves before its command starts, and the queue's memory only decides whether a freed match is forgotten or given up.

## The order of an input and an output

| Option | Outcome |
|---|---|
| Clocks | Nothing else in weir trusts two hosts' clocks |
| An output that another task has moved frees nothing | A step that publishes staged images would fill the cluster |
| The start of the output's task | A streaming imager starts before its chunks exist |
| A number from the root group for each name and each commit | Chosen. Only pipelines with `any_version` pay, with two entries for each |

The list of outputs that were there before an input stays, for files from earlier releases and for clusters below level 12.

## Levels

All that changes what a log entry does needs level 12, or edition 7 of a shard. While a node of 0.10.0 is a member, only the fixes that lie within one node apply.
