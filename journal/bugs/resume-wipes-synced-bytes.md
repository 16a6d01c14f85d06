# A broken connection wiped the second's synced bytes

**How it showed.** After a rewritten header and one reset, salvage found 100 of 20 million synced bytes.

**Cause.** A resumed push cut the copy at the first byte that had ever been rewritten.

**Fix.** It sends those bytes again in place, and repeats only the writer's own cuts that have not been confirmed.

**Tests.** data-io `plane keeping::a_push_that_resumes_leaves_the_synced_bytes_as_they_are`.
