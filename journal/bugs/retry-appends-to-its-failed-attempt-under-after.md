# A retry appended to its failed attempt's file

**How it showed.** Under `after` or `closes`, a task appended a record and failed. Its retry appended all three, and the file committed with four. A tester of the core found it.

**Cause.** Under those rules a closed file grows on when its task fails, since others may still meet the rule. Only an open that truncated began it again.

**Fix.** A retry that opens such a file for writing fails it first, and then sees it as it was before.

**Test.** `tasks endings::after::a_retry_does_not_append_to_what_its_failed_attempt_left_growing`.

**Cost.** If a successful task has written the file too, [the retry gets `EIO`](retry-gets-eio-for-good.md).
