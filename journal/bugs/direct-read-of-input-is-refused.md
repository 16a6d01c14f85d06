# An `O_DIRECT` read was refused as read-ahead

**How it showed.** Before Linux 6.6, `dd iflag=direct` of an `until-read` file got `EINVAL` near its end, and a short result committed.

**Cause.** Any large read near the end of a cached handle was taken for read-ahead.

**Fix.** Only one that fills the page cache is.

**Test.** `a_direct_read_of_an_input_gets_all_of_it`, in the guests.
