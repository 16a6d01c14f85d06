# Read-ahead waited for writers

Reproducers: `prefetch-of-growing-file-stops-mount`, `page-fault-waits-for-read-ahead`.

**How it showed.** Prefetches of a growing file stopped every cached read on the mount. A fault on a written page waited for the unwritten ones around it.

**Cause.** Read-ahead was parked like any read. It went through the kernel's one queue of background requests, which it filled.

**Fix.** The mount declines asynchronous reads. Read-ahead of several pages past what is written is refused, and the kernel then asks for the one page that it needs.

**Test.** `prefetches_of_a_growing_file_hold_no_other_read_up`, `a_page_fault_waits_for_its_own_page_alone`.

**Cost.** Cached reads do not overlap with their read-ahead. A mapping or `sendfile` that follows a writer closely goes a page at a time. A prefetch of a single unwritten page waits for it.
