# `--wait-for-retries` gave up between two retries

The reader got `EIO` after the first of two.

**Cause.** It waited only until the step was open again, and the step failed once more when that retry ended.

**Fix.** The wait is made again after each such failure, for 10 minutes or its `wait_limit`.

**Test.** `retries lines::a_reader_waits_for_all_of_a_steps_retries`.
