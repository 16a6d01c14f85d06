# Under a CAPIO-CL wildcard, a late scan passes for an empty one

**Found by** independent testing of real programs and schedulers: `capio-reader-takes-a-late-scan-for-empty`.

**How it shows.** Under a CAPIO-CL wildcard, a program that looks at a folder before it lists it, as `make` and fsspec do, takes a scan that has not come for an empty one.

**Cause**, from reading the code. The translation sets `awaits_folders` to false for every wildcard, so `stat` gives `ENOENT` at once. It should await the folders that a pattern spells out.

**Open.** No fix has been tried.

**Test.** `open firing::a_look_at_a_late_scan_waits_under_a_capio_wildcard`, which is marked as known to fail.
