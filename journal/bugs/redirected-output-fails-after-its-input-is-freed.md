# An input was freed before the output that a shell had opened was committed

`weir run -- cat raw >&3` freed `raw` under `"until-read"`. The script that held the output open was then killed, and both were gone. A review of what rests on a success found it.

**Cause.** Only the files that a task has opened itself made its success [provisional](succeeded-task-loses-its-file.md).

**Fix.** So does one that it has written through an inherited descriptor, if its rule names the task's step as writer, or if the task has read inputs through and committed nothing. A job's log then holds nothing back.

**Test.** `tasks endings::a_success_frees_its_input_only_once_its_redirected_output_commits`.

**Cost.** A loop of tasks with one such output keeps its inputs until that is closed.
