# The sum of bytes in `weir status` wraps round

**Found by** independent testing of suspected faults: `status-sum-of-bytes-wraps-round`.

**How it shows.** `weir status` counts 5 EiB for 21 sparse files of 1 EiB.

**Cause**, from reading the code. The sum has 64 bits.

**Open.** No fix has been tried.

**Test.** `open commands::the_sum_of_committed_bytes_does_not_wrap_round`, which is marked as known to fail.
