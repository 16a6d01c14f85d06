# A folder's reader waited for a task that was waiting for it

One task of a step made a MeasurementSet. Another waited for the gains that were to be solved from it. Both it and the solver hung.

**Cause.** [A folder's wait](wait-returns-for-a-half-filled-folder.md) covered all tasks that ran beside its maker.

**Fix.** Not if the rules lead from that step through others back to it (`Pipeline::leads_to`). There a folder that several tasks fill needs a directory rule.

**Since 0.9.0,** [only the pipeline file ends a wait](../when-a-listing-ends.md). The wait is back, unless the folder has a directory rule or the reader polls.

**Test.** `readers loops`.
