# A page was written back over a `pwrite`

Up to 469 of 15,330 words were lost.

**Cause.** The kernel drops a page before a direct write. Another thread read it in again before the write arrived, and changed it.

**Fix.** The page is dropped again before the write returns, and until then a write-back skips the write's bytes. Dropping alone makes it worse.

**Test.** `handles mappings::a_write_beside_a_busy_mapping_of_its_page_stays`.

**Cost.** Each write to a file that has been mapped takes a second thread's turn.
