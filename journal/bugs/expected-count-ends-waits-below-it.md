# A count from `weir expect` ends the waits below it

**Found by** independent testing of the pipeline file's rules: `expected-count-ends-waits-below-it`.

**How it shows.** `weir expect` on an `"exit"` or `after` directory also ends the listings of its subfolders, whose files are still coming.

**Cause**, from reading the code. `directories_ending` goes by the directory's rule, and not by what fired it.

**Open.** No fix has been tried.

**Test.** `open firing::an_expected_count_ends_no_listing_of_a_subfolder`, which is marked as known to fail.
