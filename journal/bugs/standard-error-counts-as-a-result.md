# A standard error counted as its task's result

**Found by** independent testing of [freeing on evidence](../freeing-on-evidence.md). It was in no release.

**How it showed.** `weir run --step sum -- … 2> sums/1.err | gzip > sums/1.gz` printed one line of errors, which freed its input. The pipe's end was then killed, and `weir retries` listed nothing.
A log in a folder whose directory rule names the step did the same. Release 0.11.0 kept the input in both.

**Cause.** Any file under a rule of the task's step was evidence, whichever descriptor it was.

**Fix.** A file that is the task's standard error, and not its standard output too, is no result. Any other [side file](side-file-frees-the-input-of-a-lost-result.md) still is.

The first fix missed a log that anybody had looked at, since `/proc` then [calls it deleted](open-file-is-said-to-be-deleted.md). That name now counts too.

**Test.** `keeping evidence::a_standard_error_is_no_result_under_any_rule`.
