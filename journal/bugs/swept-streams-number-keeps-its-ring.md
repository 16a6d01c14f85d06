# A file that got a stream's number wrote into the stream's file

A program wrote through `fopen`, and then closed its descriptors by a raw `close_range`. Another thread was given the stream's number for a local file. Its `pwrite` succeeded, and went to the closed file. A `write` gave `EBADF`, and moved the local file's offset.
Found by independent testing of [private descriptors](../rings-beside-threads.md#raw-system-calls), before their release.

**Cause.** A private descriptor's ring was used with no look at the descriptor, since a program cannot replace a number that it does not know. But a sweep closes it without knowing it, and the number is free before the server hears of that.

**Fix.** A read, write, seek or lock that is given the number ends its privacy, unless libstdc++ has just asked for it in that thread. So does a call by any other stream. That adds no system call. It also covers a program that digs the number out of the `FILE` and makes such a call.

**Test.** `preload threads::a_file_that_gets_the_number_of_a_stream_after_a_raw_close_gets_its_own_bytes`. Without the fix, half of its `pwrite` rounds went to the wrong file, and its `write` failed.
