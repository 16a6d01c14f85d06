# A long queue fills the catalog

**Found by** independent testing of load and size: `queue-fills-catalog-and-gives-up-all`.

**How it shows.** Workers that start on a backlog of over three quarters of the catalog's limit fill it, and give up match after match for `ENOSPC`.
It took 36,000 small files on three nodes of 32 MiB. New names were still refused after the workers had gone.

**Cause**, from reading the code. Each open or given-up match is charged 320 bytes in the root group, which counts towards the catalog's limit. No output can then be made, so no input is freed.

**Open.** No fix has been tried.

**No test.** It needs tens of thousands of files, and minutes.
