# An input was freed before the output that a shell had opened was committed

`weir run -- cat raw >&3` freed `raw` under `"until-read"`. The script that held the output open was then killed, and both were gone. A review of what rests on a success found it.

**Cause.** Only the files that a task has opened itself made its success [provisional](succeeded-task-loses-its-file.md).

**Fix.** So does one that it has written through an inherited descriptor, if its rule names the task's step as writer, or if the task has committed nothing and is the first to write there. Without that last condition, a job's log kept every input, and the night stalled.

**Test.** `tasks endings::a_success_frees_its_input_only_once_its_redirected_output_commits`, `a_jobs_log_does_not_keep_the_inputs_of_its_tasks`.

**Cost.** A job's log may keep its first task's inputs until it is closed.

**Related.** A review of the first fix found the stall, as `job-log-in-the-mount-keeps-all-inputs`. The later tasks of [a loop](loop-into-one-file-frees-inputs-before-its-output.md) needed a fix of their own.
