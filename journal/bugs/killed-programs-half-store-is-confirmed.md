# A killed program's half store is confirmed

**Found by** independent testing of the operator's tools: `killed-programs-half-store-is-confirmed`.

**How it showed.** `*.zarr` has a `save_to`. A Python program outside `weir run` makes `a.zarr`, writes and closes its first chunk, and computes the next.
`weir wait --saved a.zarr` rightly waits for it. `kill -9` the program: the wait gives 0 at once, for one chunk of two. A plain `weir wait` gives 0 too. Under `weir run` it gives 1.

**Promise.** M7: "gives 0 only when its maker ended well". A3. By the contract, without `weir run` the task is the one process.

**Cause.** The wait asked only whether the maker still ran, and not how it had ended.

**Fix.** From level 12, a folder with no rule is told of its maker before that writes its first file there, and again when the process has ended. The wait gives 1 if it ended badly, or if its node was lost first.
The same command line takes the folder over when it writes there again. `weir accept`, or a rename, takes the folder as it is.

**What failed.** Independent testing found three faults in the first version, which told every folder above a file and looked only at the named one.
A failure outlasted its store in the folder above (`sound-folder-keeps-an-old-fillers-failure`), and a wait for an older folder above missed it (`wait-above-a-killed-programs-store-gives-0`). Now only a file's own folder is told, and the wait looks below.
And a pool's workers counted as failed for the `SIGTERM` that ends them (`pools-sound-stores-are-refused`). `firing fillers` covers all three.

**Cost.** Two more entries in the log for each folder that a program outside `weir run` makes and fills. Its first file there waits for one of them.

**With no path.** `weir wait --saved` at first gave 0 for such a store, and now looks at each folder of every store. `weir down` and a job's end do not: they lose nothing of it, and a job's time limit would otherwise keep its cluster on the hosts.
Its cost is an error for a whole store whose program is still running, idle, when its node restarts (`confirmed-store-is-refused-after-a-restart`). Nothing tells that from half a store, so it needs a `weir accept`. That holds for a clean `weir down` too: a program that was computing its next chunk is just as idle, and its next write fails where no server sees it.
`saving nights::a_wait_with_no_path_fails_for_the_half_store_of_a_killed_program` covers both. `open saving::a_whole_store_is_confirmed_after_a_restart_under_its_idle_maker` marks that cost.

**What is left.** Where the kernel shows no status, as Linux 6.1 does not to an ordinary user, the maker counts as having ended well. Otherwise every wait after a `cp -r` would give 1 there.
A folder that is still empty is not told, since a script that prepares folders and fails later would then spoil what others put there. Nor are those after a process's first 65,536. A wait that names a ruled directory or a task's folder does not look for such failures below it.
And a rerun in place with other arguments does not take the folder over, so the wait gives 1 until `weir accept`.
To let any later writer take it over would confirm half a store once somebody adds a note to it.
The marked tests are `open saving::a_wait_fails_for_a_folder_whose_maker_was_killed_before_its_first_file`, and `open firing::a_wait_passes_a_folder_that_a_program_has_filled_again_with_other_arguments`.

**Tests.** `firing fillers::a_wait_for_a_folder_fails_if_its_maker_is_killed_until_that_is_run_again` and `…_if_its_makers_node_is_lost_until_it_is_accepted`.

**Since then.** A folder that is saved must now be [declared](../declaring-folders.md). A store is saved only once it has committed, so the needless error after a restart has gone with its test.
