# WSClean cannot add its model column to a fired MeasurementSet

**Found by** independent testing of real programs and schedulers: `wsclean-aborts-under-the-manuals-rule`.

**How it shows.** Under a directory rule for a MeasurementSet, WSClean aborts as it adds its model column, unless it has `-no-update-model-required`.

**Cause**, from reading the code. casacore rewrites `table.dat` by way of `table.dat_tmp`, a new name that the fired directory refuses.

**Fix.** The refusal tells a late writer that readers have missed its file. A listed reader's change to its own input is no such file, so the log takes it, if a file rule makes the whole directory one input of that step.
Counts, other steps' names and a reader's lock files are refused as before.

**Cost.** Another reader's listing shows what the first has added, as it would with no directory rule. It needs level 12.

**Test.** `firing stores::only_its_reader_can_add_to_a_store_that_has_fired_as_casacore_does`.
