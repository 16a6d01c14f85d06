# A product that its maker filled with `mv` was mixed with last night's

**How it showed.** A task ran `mkdir out/a.zarr; mv stage/* out/a.zarr`. The copy had tonight's files beside last night's, and `weir wait --saved` gave 0. A tester of the operator's commands found it.

**Cause.** A moved file keeps its writer's signature, so the saver took the folder for one that many tasks write.

**Fix.** Before a folder's maker moves another's file or a folder into it, it logs that name. The saver counts what is at or below it as the maker's.

**Test.** `saving folders::a_folder_that_its_maker_fills_by_renames_is_a_new_version`.

**Cost.** Such a rename takes one or two more log entries for each saved folder above it that the mover has made. Log format 8.
