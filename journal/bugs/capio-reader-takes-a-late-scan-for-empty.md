# Under a CAPIO-CL wildcard, a late scan passes for an empty one

**Found by** independent testing of real programs and schedulers: `capio-reader-takes-a-late-scan-for-empty`.

**How it shows.** Under a CAPIO-CL wildcard, a program that looks at a folder before it lists it, as `make` and fsspec do, takes a scan that has not come for an empty one.

**Cause**, from reading the code. The translation sets `awaits_folders` to false for every wildcard, so `stat` gives `ENOENT` at once. It should await the folders that a pattern spells out.

**Fix.** A pattern with a wildcard in its folders gets a twin rule ahead of it, whose stars stay inside one name and which awaits folders. So `scan*/*.dat` awaits `scan1`, and neither `STOP` nor `scan1/STOP`.

Turning the key on for the whole rule was turned down, since every missing name inside a scan would then wait.

**Cost.** Under `raw/*/*.dat`, a look for `raw/STOP` waits, as under weir's own rules, unless the file says something of that name.

**After the fix.** Independent testing found that under `*/*.dat` a reader hung on each name of its own at the top (`capio-reader-hangs-on-its-own-copy.sh`), and CAPIO-CL has no key against that. Such a pattern gets no twin.
Nothing tells `stat scan1` from the `stat` with which `cp` checks its target, so one of the two must suffer. Since 0.12.0 such an input is refused, as `capio an_input_may_not_take_every_folder_at_the_top` checks.

**Test.** `firing subfolders::a_look_at_a_late_scan_waits_under_a_capio_wildcard`.
