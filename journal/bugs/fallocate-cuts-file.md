# `fallocate` cut a file

It cut off another task's synced block, with every status 0.

**Cause.** It compared with the size that its handle last saw, and then truncated.

**Fix.** It goes by the current generation, and extends in one step that cannot shorten.

**Test.** `handles sizes::fallocate_…`.
