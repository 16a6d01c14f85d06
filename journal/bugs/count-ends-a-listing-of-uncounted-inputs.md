# A count ends the listing of files that it does not count

**Found by** independent testing of the pipeline file's rules: `count-ends-a-listing-of-uncounted-inputs`.

**How it shows.** If one file rule takes both `*.vis` and `*.flag`, a count of `*.vis` ends a listing of `*.flag` with the flags so far.

**Cause**, from reading the code. `directories_ending` lets a count end a file rule that has some counted names. It should need all to be counted.

**Open.** No fix has been tried.

**Test.** `open firing::a_count_ends_no_listing_of_files_that_it_does_not_count`, which is marked as known to fail.
