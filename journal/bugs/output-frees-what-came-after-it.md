# An output freed bytes that were written after it

Under `until`, an output that was made from a tenth of a growing input freed all of it. An output that was closed before version 2 of its input existed freed that version, since its task had looked at it before the commit.

**Found by** independent testing of the rules. Reproducers: `output-frees-bytes-written-after-it`, `closed-output-frees-a-later-version`.

**Cause.** What an output was made from was asked at its commit, and a growing version counted as the whole.

**Fix.** An output names only the inputs that were opened before its last close. One that was still growing is named with the end of the furthest read, and is freed only if it commits at that size. A read after its commit makes it count whole.

Independent tests broke the first fix three ways. It kept the time of the close by generation, so a draft that a rename made grow again freed nothing (`committed-draft-moved-into-place-frees-nothing`), and `ln` or `touch` counted as a close (`link-or-touch-redates-a-closed-output`).
It went by the last handle alone (`second-open-of-a-stream-keeps-it-for-good`). The close now goes by inode and needs a change, and the furthest of the handles counts.

**Test.** `keeping until`.

**Cost.** An input stays, and status lists it, if its task closes a flag first and reads afterwards, or stops reading a stream before its end.
