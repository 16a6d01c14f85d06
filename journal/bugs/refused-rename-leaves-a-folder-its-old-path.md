# A refused rename left a folder with its old path

**How it showed.** In the reference model, a folder was renamed just as another node tried to move it to another shard, and was refused. It then went by its old path, and that path's rules, until somebody looked its name up.

**Cause.** The walk that gives new paths passes over a folder that is frozen for such a move, since its arrival has a walk of its own. A refused move had none.

**Fix.** Thawing a folder leaves the same mark as a rename, so its shard's leader walks it.

**Test.** `weir-sim model::three_hundred_runs_of_file_calls_match_the_reference`, whose seed 209 failed at 9d5c8ddc.
