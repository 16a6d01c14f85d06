# The documented number of open files did not fit

**How it showed.** 22,000 open files took a server of 128 MiB to 262, where 224 are allowed.

**Cause.** They were allowed all of `--memory`, of which the store gives up only half. The catalog counted on the same half.

**Fix.** They are allowed that half and 40 MiB, less what the catalog has beyond 24 MiB.

**Test.** `open_files_are_refused_before_they_outgrow_the_cap`.

**Cost.** A node of 128 MiB keeps 13,312 open, where it took 22,528. The smallest keeps its 10,240.

`ten_thousand_open_files_fit_under_the_smallest_cap` once gave its writer 60 s for all its creates. Each now [waits for the log](../creates.md), and at a load of 70 they took 51 s in a debug build,
so it gives 60 s for each thousand. The reader again has 60 s for all its opens and its first turn. The closes took 14 to 30 s of their 60.
Most of the test's time had been its own: it copied megabytes of noise for each call.
