# What ranks print through `srun` is lost after their inputs are freed

**Found by** independent testing with Slurm: `sruns-output-is-lost-after-its-inputs-are-freed`.

**How it shows.** `raw/*` is kept `"until-read"`, and `sums/*` has a rule whose `writer` is `sum`.

```
srun -n2 weir run --step sum -- sh sum.sh > sums/all     # each rank prints a row for its own input
```

Rank 0 succeeds, and `raw/0` is freed at once. Rank 1 fails, so `srun` exits 1 with the file open, and that fails. The same line is run again, and its `>` wipes what survived. Rank 0 now gets `ENODATA`, so its row is gone for good.
Under `mpirun -n 2`, too, the input is freed and the file fails. With a shell loop in place of `srun`, the inputs stay and the second run gives both rows.

**Cause.** The rows reach the file through `slurmstepd` and a socket. `Redirected::take_results` in `commands/redirected.rs` follows only inherited descriptors and a pipeline's programs.
So the task seems to have no output, its success is final, and the file is not guarded. Unlike in [a killed loop](killed-loops-rows-are-lost.md), a rule with its `writer` does not help.

**Left open in 0.11.0.** No fix has been built, for lack of time. To keep the inputs of every task whose output weir cannot follow would stall a job whose log is outside the mount.
A fix could guard the growing files of the task's step that a program outside any task writes. It would have to find those on every node.

**Test.** `hosts printed::an_input_stays_if_the_file_fails_into_which_srun_has_printed_its_row`, which is marked.

**Ended in 0.12.0.** Such a task has no result, so its inputs stay: see [freeing on evidence](../freeing-on-evidence.md). The test is no longer marked.
