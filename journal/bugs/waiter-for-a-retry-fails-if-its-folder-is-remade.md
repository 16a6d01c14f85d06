# A reader that waits for a retry fails if that makes its folder afresh

**Open.** Under `--wait-for-retries`, `cat cal/7/a` waits for a failed file. If the retry begins with `rm -rf cal/7`, the reader gets `ESTALE`, though the retry succeeds. It is an error, never a wrong answer. A check of the fix for listings found it.

**Cause.** Not traced. Probably the wait ends when the name goes, and the kernel's one second walk is spent before the folder is back. No fix has been tried.

**To avoid it,** run the reader again after the retry, or leave the folder in place.

**Test.** `waits paths::a_reader_waits_for_a_retry_that_makes_its_folder_afresh`, which keeps the folder away until the reader has met that, and is expected to fail.
