# The documented number of open files did not fit

**How it showed.** 22,000 open files took a server of 128 MiB to 262, where 224 are allowed.

**Cause.** They were allowed all of `--memory`, of which the store gives up only half. The catalog counted on the same half.

**Fix.** They are allowed that half and 40 MiB, less what the catalog has beyond 24 MiB.

**Test.** `open_files_are_refused_before_they_outgrow_the_cap`.

**Cost.** A node of 128 MiB keeps 13,312 open, where it took 22,528. The smallest keeps its 10,240.
