# A reader with a read-write handle keeps a draft that was set aside

**Found by** independent testing of the clients.

**How it shows.** A listed reader opens a growing `"exit"` input with `O_RDWR`, as Fortran's plain `OPEN` and Python's `"r+b"` do. The writer renames the file aside, and writes a new one. The reader gets the draft and end-of-file, with status 0.
That also happens in a store that is not streamed. A read-only reader got such a draft too, from a stream under `"close"`, and in one run under `after`.

**Cause**, from reading the code. The check at the reader's `close` needs the handle's `followed_at`. `calls/open/handle.rs` sets that only for a handle that cannot write, and only under `"exit"`.

**Open.** No fix has been tried.

**Test.** `open commits::a_reader_with_a_read_write_handle_does_not_keep_a_draft_that_is_set_aside` is marked as known to fail.
