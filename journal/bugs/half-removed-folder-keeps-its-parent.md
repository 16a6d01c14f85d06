# A half-removed folder kept its parent from going

**How it showed.** In the reference model, `rmdir` gave `ENOTEMPTY` for a folder whose only subfolder already gave `ENOENT`.

**Cause.** A folder goes before its name. Only a lookup of that name finished a removal that was slow or cut short.

**Fix.** An `rmdir` or rename that is refused so first removes such names, and asks again.

**Test.** `weir-sim model::three_hundred_runs_of_file_calls_match_the_reference`, whose seed 37 failed at 9d5c8ddc.

**Cost.** Each `ENOTEMPTY` loads the folder's view, and takes one or two more round trips.
