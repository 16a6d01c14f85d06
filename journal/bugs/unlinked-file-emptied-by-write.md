# A write to an unlinked file emptied it

After a write, a close, an open and an unlink, the next write started from nothing.

**Cause.** Scratch space was filled only from a committed generation.

**Fix.** It is filled from one that has grown here too. If the old bytes cannot be read, the write is refused.

**Test.** `handles names::a_write_to_an_unlinked_file_keeps_its_other_bytes`.
