# An output freed bytes that were written after it

Under `until`, an output that was made from a tenth of a growing input freed all of it. An output that was closed before version 2 of its input existed freed that version, since its task had looked at it before the commit.

**Found by** independent testing of the rules. Reproducers: `output-frees-bytes-written-after-it`, `closed-output-frees-a-later-version`.

**Cause.** What an output was made from was asked at its commit, and a growing version counted as the whole.

**Fix.** An output names only the inputs that were opened before its last close. One that was still growing is named with the end of the furthest read, and is freed only if it commits at that size. A read after its commit makes it count whole.

**Test.** `keeping until`.

**Cost.** An input stays, and status lists it, if its task closes a flag first and reads afterwards, or stops reading a stream before its end.
