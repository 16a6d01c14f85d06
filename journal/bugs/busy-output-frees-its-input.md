# A task whose result was refused as busy gave 0, and freed its input

A script without `set -e` appended its row to a file that another node was writing. The `open` got `EBUSY`, the task exited 0, and `"until-read"` freed the input. The row was nowhere.

**Found by** an audit of the places where the documents disagree: promise 12 fails a task for any error that a disk would not give, and the manual excepts this one.

**Cause.** `EBUSY` from `open` fails no task, so that programs can race for a file or try again.

**Fix.** A task remembers the files that it was refused in this way. It frees no input unless it has since written each of them, or set its time.
The last came from independent testing of the fix, in which attempts that ran `touch` on one file kept their inputs for good: `touch-of-a-shared-file-keeps-inputs-for-good`, and `keeping taken::so_do_attempts_that_touch_one_file`.
A `chmod` briefly counted too, which brought the loss back: `chmod-after-a-busy-output-frees-its-input`. A script that runs `touch` on its refused result still frees its input.

**Test.** `keeping successes::a_task_keeps_its_inputs_until_it_has_written_a_file_that_was_busy`, which failed without the fix.

**Cost.** A task that leaves a file to its rival on purpose keeps its `"until-read"` inputs until they are deleted, or another task reads them.

**Still open.** The task has status 0. The program was told of the error, as it is of `EACCES` on a disk, but promise 12 asks for more. To fail it would also fail every program that follows the manual and takes `EBUSY` for a lost race, as the tests in `mount races` do.
`open steps::a_task_that_ignores_a_busy_output_fails` marks this.
