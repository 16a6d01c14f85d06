# An upgrade did not warn of the folders that it would refuse

**Found by** independent testing of an upgrade from 0.11.0.

**How it showed.** `weir up` said nothing of `cal/*.ms`, `out/*.zarr` or `raw/**/*`, and the night's first `mkdir` under each gave `EPERM`. An ingest that fails so loses its sky.

**Cause.** Only a rule that ends in `**` was known to match folders.

**Fix.** So is one that ends in `**/*`. On a cluster that an earlier release founded, each `weir up` ends with a warning that names every rule under which no folder can be made, with the lines to add.

**Cost.** It names rules that match only files too. A cluster that is founded anew from an old pipeline file, as after `weir down --discard`, is warned only of the two sure kinds.

**Test.** `commands upgrade::weir_up_names_the_rules_of_an_older_cluster_under_which_no_folder_can_be_made`.
