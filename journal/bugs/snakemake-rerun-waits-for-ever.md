# The Snakemake example waited for ever after a failure

**How it showed.** Its second run skipped the writers, and the readers waited.

**Cause.** `onerror` discarded the files and kept their markers.

**Fix.** It removes the markers too.

**Test.** `commands`: `the_snakemake_example_runs_again_after_a_failure`.
