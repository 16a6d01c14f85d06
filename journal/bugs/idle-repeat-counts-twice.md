# A second `make` counted as another task

The run found nothing to do, and the step succeeded a task early.

**Cause.** Only writing a file again made a repeat.

**First fix.** A run that wrote nothing, and had looked at files of exactly one earlier success with its key, was not counted. One that learnt outside the mount that its work was done still counted anew.

**Fix.** [A task's name alone says which it is](../a-tasks-name.md).

**Tests.** `retries repeats::a_run_that_finds_its_own_work_done_is_not_counted`, `a_run_that_learns_elsewhere_that_its_work_is_done_is_not_counted`.

**Cost.** A queue's workers that share a command line and run in turn count once, so they need `--task`.
