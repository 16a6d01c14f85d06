# WSClean cannot add its model column to a fired MeasurementSet

**Found by** independent testing of real programs and schedulers: `wsclean-aborts-under-the-manuals-rule`.

**How it shows.** Under a directory rule for a MeasurementSet, WSClean aborts as it adds its model column, unless it has `-no-update-model-required`.

**Cause**, from reading the code. casacore rewrites `table.dat` by way of `table.dat_tmp`, a new name that the fired directory refuses.

**Open.** No fix has been tried.

**Test.** `open firing::a_table_in_a_fired_directory_can_be_rewritten_as_casacore_does`, which is marked as known to fail.
