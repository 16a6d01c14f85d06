# Freed files with marks filled the catalog

**Found by** independent testing of a cluster under faults: `freed-incomplete-files-fill-the-catalog`.

**How it shows.** Freed files that have a mark are never forgotten, so some thousands of them can fill a small catalog, and new names get `ENOSPC`.
On nodes of 32 MiB it took 6,000 files, each with the mark of four short scans that lacked 60 chunks each.

**Cause**, from reading the code. A marked, cut-short or left-out file is never condensed, and only condensed names are forgotten.

**Fix.** From level 12 a condensed name keeps its mark, so a marked file is condensed and forgotten like any other. Names that count up and have one mark share one record.
A cut-short or left-out file still keeps its entry. The first takes a `weir accept`, and the second is not read, so few are ever freed.

**Cost.** One more stored field.

**Tests.** Core's `a_freed_file_is_condensed_with_its_mark_once_every_replica_would_keep_that`. `so_is_one_that_was_accepted` is expected to fail.
