# Freed files with marks fill the catalog

**Found by** independent testing of a cluster under faults: `freed-incomplete-files-fill-the-catalog`.

**How it shows.** Freed files that have a mark are never forgotten, so some thousands of them can fill a small catalog, and new names get `ENOSPC`.
On nodes of 32 MiB it took 6,000 files, each with the mark of four short scans that lacked 60 chunks each.

**Cause**, from reading the code. A marked, cut-short or left-out file is never condensed, and only condensed names are forgotten.

**Open.** No fix has been tried.

**No test.** It needs thousands of files, and minutes.
