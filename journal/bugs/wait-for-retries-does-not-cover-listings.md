# `--wait-for-retries` did not wait in a listing

A reader was run again first, and its `cat cal/7/*` gave `EIO` at once, though the writer's retry then succeeded. A tester of ordinary programs found it.

**Cause.** Only the listing of a ruled directory waited through failures.

**Fix.** So does any other listing of a reader's inputs.

**Test.** `tasks retries::a_listing_with_no_directory_rule_can_wait_for_a_retry`.
