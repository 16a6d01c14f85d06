# A renamed hole meets a `bytes` rule

**Found by** independent testing of the pipeline file's rules: `renamed-hole-meets-a-bytes-rule`.

**How it showed.** A committed draft that was only sized meets a `bytes` rule as soon as it is renamed there, so the reader gets zeros.

**Cause**, from reading the code. `must_grow_again` compares sizes, since a commit forgets holes.

**Fix.** A home logs that a file has an unwritten range just before its commit. Such a file grows again when it is renamed or linked to a `bytes` rule. Its blocks of 64 KiB of zeros then count as unwritten, so it fails unless that task fills them. It is not streamed, and commits only as that task ends.
Asking a holder where the holes are was rejected: copies and the overflow turn written zeros into holes.

**Cost.** A stored field and an op of level 12, and one more entry in the log for each file that commits with a hole.

**What is left.** A smaller hole that the task leaves commits as zeros, as in a staged run. A draft that was committed below level 12, or changed after its first commit, is not known to have holes.
Counting shorter runs of zeros as unwritten was turned down without being built, since it would fail a draft whose header has zeros in it. An exact fix needs the holes' ranges in the log.

**Test.** `copies kept::a_hole_that_is_renamed_does_not_meet_a_bytes_rule`.
