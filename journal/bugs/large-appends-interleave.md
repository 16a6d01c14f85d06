# Large appends were shuffled together

Records of 3 MiB from two steps were mixed.

**Cause.** The kernel cuts a write into pieces, and holds only its own node id's lock across them.

**Fix.** All write-only handles that append to a file share one id, through its generations.

Read-write handles of different steps cannot: one id for all was tried, and showed an idle one uncommitted bytes. For them the server reads the length of the caller's system call,
and keeps the file's turn to append from one piece to the next. If a piece that is due has not come in 10 s, others go on, and it is refused if they have.
Where the call is hidden, the turn is kept for 1 s after each piece of 252 KiB or more.

A tester of real programs then mixed records of 30 KB that were written with `writev`, which the kernel cuts after 256 buffers however small. A piece that came before the rival's first write was not looked into, so the next was taken for a call's first, and the count stayed out of step.
Now a rival counts from its `open`, and the thread's count of writes tells its calls apart. Such a record can still be cut if its caller is hidden, or if the rival both opens the file and writes between two of its pieces.

**Test.** `handles appends::large_appends_by_two_steps_stay_whole` and `large_appends_through_read_write_handles_stay_whole`, and `appends_of_many_small_buffers_stay_whole`.

**Cost.** A look in `/proc` for each append of 252 KiB or more, and for each append beside an appender with another id. Not measured.

**Related.** The case of `writev` was `small-writev-appends-interleave`.
