# The sum of bytes in `weir status` wraps round

**Found by** independent testing of suspected faults: `status-sum-of-bytes-wraps-round`.

**How it showed.** `weir status` counts 5 EiB for 21 sparse files of 1 EiB.

**Cause**, from reading the code. The sum has 64 bits.

**Fix.** A shard sums in 128 bits, and each total that is shown stops at 2^64 - 1. The same goes for the sizes of what is left out and of what is in the overflow.

**Cost.** Beyond 16 EiB the figure is a lower bound.

**Test.** `copies kept::the_sum_of_committed_bytes_does_not_wrap_round`.
