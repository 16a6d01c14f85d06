# A step that had made small reads stayed slow

**How it showed.** After a step's small reads, its reads of 1 MiB made 1.3 GB/s where they had made 8.3. Measuring the cost of a byte found it.

**Cause.** A node keeps an average of each step's reads, and puts its files on the page cache while that is small. Only reads past the page cache went into the average, so it never rose again.

**Fix.** While a step is on the page cache, the server looks at the size of its call once in 4 MiB of read-ahead. Three calls of 1 MiB take it off again. It looks before it answers, since a thread that has gone on to `execve` could hold the look up.

**Test.** `mount committed::a_step_whose_reads_have_become_large_leaves_the_page_cache_again`.

**Cost.** One read of `/proc` for each 4 MiB, for such steps alone. The size of a `readv` or `preadv` is not seen.
