# An appender's position is the stand-in size

**Found by** independent testing of suspected faults: `position-is-the-stand-in-size`.

**How it shows.** Without the library, a handle that is opened with `"a+"` on another task's growing file has a position above 2^62 after its append.

**Cause**, from reading the code. A lookup for writing to another task's growing file gives the kernel `UNKNOWN_SIZE`, and the kernel places appends by that.

**Open.** The kernel has fixed the position before it sends the write: `generic_write_checks` sets it to `i_size_read(inode)`. The answer carries only a count, and `SEEK_CUR` sends no request.
Two fixes were weighed, and neither was built. With the real size, `sendfile` and mappings through that handle would meet a false end, and the position would still be wrong after the other task's next write, but less visibly.
Refusing the append would fail each logger that opens with `"a+"`, though its bytes are right and it never asks for its position.

**Test.** `open calls::the_position_after_an_append_to_anothers_growing_file_is_its_end`, which is marked as known to fail.
