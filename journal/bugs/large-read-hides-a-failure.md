# A large read gave a short count for a failed file

**How it showed.** Under `handles_errors`, a read of 8 MiB returned 2 MiB and no error after its writer was killed.

**Cause.** The kernel splits a read, and drops the error of any piece but the first.

**Fix.** In such a step the first piece waits until all the bytes of its call are written, and so gets the error.

**Test.** `a_large_read_gets_the_error_of_a_writer_that_dies`.

**Cost.** A copy of that piece. A failure in the moment between two pieces is still left to `close`.
