# A clean retry fails readers two steps on

**Found by** independent testing of load and size: `clean-retry-fails-readers-two-steps-on`.

**How it shows.** While a clean retry has removed its failed stream, those who wait for the next step's output get an error, though it will be written again.
`flag` streamed into `calibrate`, both under workers with clean retries. An attempt of `flag` was killed, and its retry took 3 s to make its file again.

**Cause**, from reading the code. The scout reports the removed stream as gone, and the next step's queue forgets that match (`put_back`). It should keep one that had failed, until its source steps have ended.

**Open.** No fix has been tried.

**Test.** `open workers::a_reader_waits_while_a_clean_retry_two_steps_back_has_removed_its_stream`, which is marked as known to fail.
