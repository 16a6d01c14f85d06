# The Snakemake example hangs after a partial run

**Found by** independent testing of real programs and schedulers: `snakemake-hangs-after-a-partial-run`.

**How it shows.** After `snakemake --until ingest`, the example's next run waits for ever unless its `done` folder is removed.

**Cause**, from reading the code. `onsuccess` in `examples/snakemake/Snakefile` discards the files and keeps the steps' markers.

**Fix.** It removes them too.

**Test.** `programs examples::the_snakemake_example_makes_discarded_files_again`.
