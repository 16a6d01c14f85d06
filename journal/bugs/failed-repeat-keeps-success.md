# A repeat without `--task` was not recognised

Reproducers: `failed-repeat-keeps-success`, `resumed-task-counts-twice`.

A repeat that lost its node left the earlier success standing, over a broken folder. One that rewrote one of 8,000 files counted as a new task.

**Cause.** A repeat was known only at its end, by a bounded sample of its predecessor's paths.

**Fix.** A committed file keeps a signature of its task. Before a task changes a file of its own key, it tells the root, which takes that success back. It is given back if the task succeeds without writing such a file again.

**Test.** `retries repeats::a_repeat_that_loses_its_node_takes_the_success_back`, `a_repeat_is_known_by_any_of_its_many_files`, `a_worker_that_only_removes_an_earlier_ones_file_is_another_task`.

**Cost.** About 10 bytes for each committed file.
