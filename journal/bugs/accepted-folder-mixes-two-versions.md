# An accepted product was saved mixed with last night's

**How it showed.** A task made a MeasurementSet again, wrote half, and failed. After `weir accept`, its copy had tonight's files beside last night's. A tester of the operator's commands found it.

**Cause.** No task has signed an accepted file, so the saver took the folder for one that many tasks write.

**Fix.** Such files count as those of the folder's maker.

**Test.** `saving folders::what_is_accepted_of_a_failed_product_is_a_new_version`.

**Cost.** In a folder that many tasks do write, last night's files are set aside if tonight's first two are accepted ones, and one of their names is taken.
