# A second `make` counted as another task

The run found nothing to do, and the step succeeded a task early.

**Cause.** Only writing a file again made a repeat.

**Fix.** A run that writes nothing, and has looked at files of exactly one earlier success with its key, is not counted. If the step lacks only such runs, it is `troubled`, and `weir status` names `weir finish`.

**Test.** `tasks repeats::a_run_that_finds_its_own_work_done_is_not_counted`.

**Cost.** An idle worker that looks at its only predecessor's files is not counted either.

**Open.** A run that learns outside the mount that its work is done counts anew: `a_run_that_learns_elsewhere_that_its_work_is_done_is_not_counted`. It makes no call, like a queue's idle
worker, which must count. So no fix is possible, and it needs `--task`.
