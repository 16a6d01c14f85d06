# A task in a crowd went by another's round trip

**How it showed.** `mkdir` got `EEXIST` for a directory that had been removed.

**Cause.** In a crowd of tasks, one first look served all that had started before it.

**Fix.** Each task makes its own.

**Test.** `a_task_in_a_crowd_takes_nothing_on_anothers_word`.

**Cost.** A crowd of `mkdir -p` queues for one round trip for each task and level.
