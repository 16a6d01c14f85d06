# `stat` and `weir wait` answered for a version that was restored for a retry

**How it showed.** A clean retry had Monday's file restored. A listed reader's `open` waited for the retry, but its `stat` gave Monday's size, and `weir wait` gave 0 at once.

**Cause.** Both took any committed version as final, and the kernel kept a committed file's attributes from its lookup.

**Fix.** Both use the wait of `open`, and the kernel keeps no attributes of a restored version. `weir wait` waits for every caller outside the retry's step, since a script has no step to be listed by.

**Test.** `retries going_back::clean::stat_and_weir_wait_answer_for_what_the_retry_leaves`, and the two after it.

**Cost.** `weir wait` walks a folder once more, in a pipeline that has a clean step. A reader that opened Monday's version before the failed attempt also waits in `fstat`, and may then get `ESTALE`.
