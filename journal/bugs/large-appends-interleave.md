# Large appends were shuffled together

Records of 3 MiB from two steps were mixed.

**Cause.** The kernel cuts a write into pieces, and holds only its own node id's lock across them.

**Fix.** All write-only handles that append to a file share one id, through its generations.

Read-write handles of different steps cannot: one id for all was tried, and showed an idle one uncommitted bytes. So an append waits until the thread that made the latest one, under another id, has left its call.
The thread's count of writes shows that, or the call that it is in. Where those are hidden, it has left once it sleeps with no request, or has worked for 20 ms.
At first an append to any file passed for that call, so two steps that appended to each other's logs waited 10 s (`two-appenders-wait-ten-seconds-for-each-other`; test `two_steps_append_to_each_others_logs_at_once`).
After 10 s with no piece the rival goes on, and a later piece of that call is refused if it can be recognised.

At first the server read the length of the caller's system call, and only for a large piece or beside a known rival. A tester of real programs mixed records of 30 KB that were written with `writev`, which the kernel cuts after 256 buffers however small.
Reading the code then showed two more ways: a hidden caller, and a rival that opens the file between two pieces. Both were reproduced.

**Test.** `handles appends::large_appends_by_two_steps_stay_whole`, `large_appends_through_read_write_handles_stay_whole`, `appends_of_many_small_buffers_stay_whole` and `an_append_stays_whole_although…`, and `as_root::hidden_programs_appends…`.

**Cost.** A look in `/proc` for each append of 252 KiB or more, and two for each append beside an appender with another id. A program that the server may not inspect keeps such a rival waiting for as long as it appends without a pause. Not measured.

**Related.** The case of `writev` was `small-writev-appends-interleave`.
