# The cleaning of `/var/tmp` deleted saved files

**How it showed.** A cluster that had run for longer than systemd's age limit was stopped for a moment, and lost its files on every host at once.

**Cause.** Only a running server's lock kept the cleaning out.

**Fix.** Spill and the catalog's log have the sticky bit, which `systemd-tmpfiles` spares. A start sets it on files that lack it. Touching files at a stop would not have covered a crash, or a long stop.

**Test.** `commands`: `the_cleaning_of_var_tmp_spares_saved_files`.

**Cost.** Cleaners that ignore the bit, such as `tmpreaper`, still need a `--data-dir` elsewhere.

**Open.** Such a cleaner wipes the disks like any `rm`, which no program can prevent. `disks lost::a_cleaner_that_ignores_the_sticky_bit_deletes_saved_files` shows what is left, and that a plain folder gives the same.
