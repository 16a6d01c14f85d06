# A match that was written again got one attempt too many

**How it showed.** Under `attempts = 3`, four attempts read one version of a match. The first had been started for an earlier version, whose writer failed, and had waited in `open` for the next.

**Cause.** A success counted for the version that the attempt had opened, but a failure for the one that it was started for.

**Fix.** Both count for the one that was opened, also before the scout has reported that. An attempt whose node is lost cannot say what it opened, and still counts for the version that it was started for.

**Tests.** `work matches::an_attempt_counts_for_the_version_that_it_opened`, and the core's `a_failure_counts_for_the_version_that_it_read_whenever_the_scout_sees_that`.
