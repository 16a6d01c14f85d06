# A directory rule hung its reader's own looks

**Found by** independent testing of the fixes: `directory-rule-hangs-a-readers-own-looks`.

**How it showed.** Only a directory rule listed the reader. Its SQLite query there, and its `cp` beside its input, waited for the firing.

**Cause.** [A fix for stores](store-still-gives-zeros-by-two-routes.md) had every look for a missing member wait. Nothing tells the `stat` with which `cp` checks its target from a look for a chunk.

**Fix.** That was undone, at the cost of its bug.

**Test.** `firing stores::with_only_a_directory_rule_a_reader_can_query_and_copy_before_the_firing`.
