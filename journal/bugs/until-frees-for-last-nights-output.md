# Last night's output freed tonight's input

Under `keep = { until }`, a new input was freed unread because a file of the awaited name was left from the night before.

**Cause.** Any committed file at that path counted.

**Fix.** [`until` frees only what was opened](../until-frees-what-was-opened.md). The tests are `tasks freeing::a_late_flag_for_an_old_input_does_not_free_its_successor`,
`what_came_of_a_whole_batch_of_inputs_frees_no_version_of_them`, and the others of that module. The rest of this page describes the attempts of 0.5.0 to 0.8.0.

**First fix.** Before a file gets its name, by a create or by a rename of it or of a folder above it, the mount reads what is committed at the awaited path. The file's `outdated` lists that, and the shard ignores it. A file that is growing then still counts, since `cat raw/a > cal/a` opens its output first, unless the new file replaces a committed one, from which that output may be being made.
The old file may also be removed or moved away first, even with its folder. So the mount first notes its path in the growing output's `lost_inputs`. So does `weir rm`.

A task may also begin its output only after the new input has come. So it remembers which version of each input it last opened, moved or edited. Before its output commits or is renamed into place, it marks any other version that is there.

The output also records those versions in `made_from`, if they are at most 4,096, and the shard frees no other. That holds in any order of events, such as an output that commits during its successor's rename.
A task that opens a file takes over that file's record, so it passes through any number of stages.
A file passes on at most 16. If its task has more, as one that runs all night does, those are the ones that it opened last before it wrote the file, each with all the versions that it has come upon.
A task remembers at least its last 32,768 inputs. An output for which it has forgotten one frees nothing, and the log says so.

**Cost.** A create, removal or rename under such a rule syncs each directory on the awaited path, and an output's commit those on its inputs'. A file that is written after the one that it awaits stays until that is written again. So does one that is written while an output grows that has lost 64 inputs. A file with a `made_from` costs one more log entry, and 16 bytes of the catalog for each input. Records of over 16 need log format 8. An output whose task has opened only what came of an older version frees nothing. Three stored fields and three log entries are new.

**What that left open.** An output with no record of the input frees whichever version is there: `a_late_flag_for_an_old_input_does_not_free_its_successor`. No fix is possible for a flag.
One job copies the old `raw/a` to tape, a new one comes, a second job copies that, and then `touch cal/a` runs. If it speaks for the first job, and the second copy proves bad, the file must stay. If the first was abandoned, it must go. The calls are the same.
Keeping a rewritten file until somebody has opened it would keep every checkpoint that is never needed.

There is no record either if the bytes went through a place outside the mount, through separate processes outside `weir run`, or through a file that was written over 16 inputs later: `what_came_of_a_whole_batch_of_inputs_does_not_free_their_successors`.
To have each of a task's files carry all of its inputs would take the square of their number. A bound on the inputs' times would rest on the hosts' clocks, and keep files whose names were never used again.
An output with over 4,096 inputs of its own has no record either, and is spared only what its own task finds replaced at its commit. Give each night its own folder, or use `until-read`.

**Related.** A tester of the operator's commands found `weir-rm-lets-old-output-free-new-input`. Reviews of the fixes found `renamed-output-of-an-old-input-frees-the-new`, `input-edited-in-place-is-never-freed` and
`output-of-an-old-input-frees-its-own-tasks-new-one`. Those are fixed, as is [an input that the task moves in](output-frees-a-successor-that-its-task-moved-in.md).
