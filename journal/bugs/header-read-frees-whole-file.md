# Read-ahead counted as reading

Reproducers: `header-read-frees-whole-file`, `skipped-bytes-count-as-read`.

A look at 80 bytes through a mapping freed a file of 100 KB. Before Linux 6.6, so did reading 100 bytes of every 8 KiB.

**Cause.** The kernel's read-ahead looks like any read, and a whole page counted with 4 KiB of slack besides.

**Fix.** For a listed reader of an `until-read` file, a request to fill the page cache is refused if it is for more than a page. The kernel then asks for each page as it is touched. Those pages count without slack.

**Test.** `tasks freeing::read_ahead_does_not_count_as_reading`.

**Cost.** Such a reader's mappings are filled a page at a time, and before Linux 6.6 so are its reads of a committed file. `keep = { until }` has no such cost.
