# `--wait-for-retries` did not wait in a listing

A reader was run again first, and its `cat cal/7/*` gave `EIO` at once, though the writer's retry then succeeded. casacore said that its table does not exist. A tester of ordinary programs found both.

**Cause.** Only the listing of a ruled directory waited through failures. And a `stat` had the kernel look again as soon as the retry began. It does that once, and casacore's writer replaces `table.dat` several times.

**Fix.** So does any other listing of a reader's inputs. Such a `stat` waits for the commit first.

**Tests.** `retries lines::a_listing_with_no_directory_rule_can_wait_for_a_retry`, `a_stat_that_waits_for_a_retry_outlasts_its_drafts`.
