# A step succeeded with a failed output, after its input was restored

**How it showed.** A match had its success. Its file was written again, and the attempt on that version emptied the output. The rewrite failed, and so did the attempt.
After `weir salvage --restore` of the input, the worker exited 0 with "0 given up", and the output stayed failed.

**Cause.** The restored version had had its success, so the open match was dropped, whatever its attempts had done.

**Fix.** If an attempt has failed since that success, the match is given up. Running it again would be a second success.

**Test.** `work matches::a_match_that_is_restored_after_an_attempt_on_its_rewrite_is_given_up`.
