# A count ended a listing of files that it does not count

A directory had `{ files = 1, matching = "*.vis" }`. Once that had fired, a reader's `ls` of a zarr store below it gave the chunks so far, with status 0, while the store's task ran. 0.8.0 waited there.
A glob of `*.flag` in the directory itself did the same, also in 0.8.0, for a reader that the directory's rule does not list.

**Cause.** A fired count ended the waits of every rule in its directory, and below it those of any rule that could also match a name in it, as `**` can. But a count keeps out only its own members.

**Fix.** A count ends a wait only in its own directory, and only for a rule that can take a name that it counts. To declare a whole tree finished, use `after` or `"exit"`.

**Tried on paper.** Waiting also for the task that made the subfolder, as 0.8.0 did. That misses a store that several tasks fill, and one that is made later.

**Test.** `readers listings::a_count_of_files_ends_no_listing_of_what_it_does_not_count`.
