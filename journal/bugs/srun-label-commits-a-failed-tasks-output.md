# `srun --label` commits a failed task's output

**Found by** independent testing with Slurm: `srun-label-commits-a-failed-tasks-output`.

**How it shows.** `sums/*` has an `"exit"` rule whose `writer` is `sum`.

```
srun --label -o $PWD/sums/%t -e /dev/null weir run --step sum -- sh -c 'echo half; sleep 0.5; exit 1'
```

`srun` gives 1, but `sums/0` commits, and a listed reader gets `0: half` with status 0. Without `--label` the file fails.

**Cause.** From its behaviour: with a label, `slurmstepd` does not hand the file to the task, but copies into it from a pipe, and exits 0 itself. So the task never holds the descriptor, and the file is judged by a writer outside any task that ended well.

**Open.** No fix has been built, for lack of time. It would have to follow the task's pipe into `slurmstepd`, which also writes the files of the host's other ranks.

**Test.** `hosts printed::a_file_that_srun_labels_fails_with_its_task`, which is marked.
