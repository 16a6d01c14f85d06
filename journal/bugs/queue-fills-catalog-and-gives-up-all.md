# A long queue filled the catalog

**Found by** independent testing of load and size: `queue-fills-catalog-and-gives-up-all`.

**How it shows.** Workers that start on a backlog of over three quarters of the catalog's limit fill it, and give up match after match for `ENOSPC`.
It took 36,000 small files on three nodes of 32 MiB. New names were still refused after the workers had gone.

**Cause**, from reading the code. Each open or given-up match is charged 320 bytes in the root group, which counts towards the catalog's limit. No output can then be made, so no input is freed.

**Fix.** Those matches do not count towards the limit, up to a third of it. On three nodes that is more than one for each name that fits.
To keep only a part of the backlog in the queue was turned down: it needs a survey for each part, and cannot give up a match that is freed while it waits.

**Cost.** A node with a replica of the root group can give the catalog a third more memory.

**Test.** `memory catalog::a_queue_of_matches_keeps_no_output_out_of_a_catalog_that_is_nearly_full`.
