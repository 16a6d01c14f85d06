# `weir accept` committed zeros that nobody wrote

**How it showed.** A preallocated file with 1,000 bytes written was read as 1,000,000.

**Cause.** The home vouched for its size, and not for its last written byte.

**Fix.** Remains end at the last written byte.

**Tests.** `copies remains::accept_ends_at_the_last_byte_that_was_written`.
