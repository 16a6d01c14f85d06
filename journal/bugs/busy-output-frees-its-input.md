# A task whose result was refused as busy gave 0, and freed its input

A script without `set -e` appended its row to a file that another node was writing. The `open` got `EBUSY`, the task exited 0, and `"until-read"` freed the input. The row was nowhere.

**Found by** an audit of the places where the documents disagree: promise 12 fails a task for any error that a disk would not give, and the manual excepts this one.

**Cause.** `EBUSY` from `open` fails no task, so that programs can race for a file or try again.

**Fix.** A task remembers the files that it was refused in this way. It frees no input unless it has since written each of them, or set its time.
The last came from independent testing of the fix, in which attempts that ran `touch` on one file kept their inputs for good: `touch-of-a-shared-file-keeps-inputs-for-good`, and `keeping taken::so_do_attempts_that_touch_one_file`.
A `chmod` briefly counted too, which brought the loss back: `chmod-after-a-busy-output-frees-its-input`. A script that runs `touch` on its refused result still frees its input.

**Test.** `keeping successes::a_task_keeps_its_inputs_until_it_has_written_a_file_that_was_busy`, which failed without the fix.

**Cost.** A task that leaves a file to its rival on purpose keeps its `"until-read"` inputs until they are deleted, or another task reads them.

**Second fix.** A task fails at its end if it was refused an `open` to append to a file with a rule, and has not opened that file since. No order of events on a disk loses that row, and the rule says that the file is a result.
The test is `keeping successes::a_task_fails_if_it_gives_up_an_append_to_a_busy_output`. The earlier test now has its careless task overwrite the file, so that it still succeeds and shows that its input stays.
The cost is that a program which writes its row elsewhere after `EBUSY` needs `handles_errors`.

**Still open.** The other cases have status 0, though the program was told of the error and promise 12 asks for more. Each sends the same requests as a correct program that the manual allows:

| The refused `open` | What would fail with it |
|---|---|
| Is not to append | A task that takes `EBUSY` for a lost race, as in `mount races`. On a disk its rival could have overwritten the result too |
| Is of a file with no rule | Every output of an ingest task that could not add a line to a shared log |
| Is followed by one that succeeds | A task that tries again |

`open steps::a_task_that_ignores_a_busy_output_fails` marks the second.
