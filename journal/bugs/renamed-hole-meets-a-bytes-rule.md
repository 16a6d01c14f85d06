# A renamed hole meets a `bytes` rule

**Found by** independent testing of the pipeline file's rules: `renamed-hole-meets-a-bytes-rule`.

**How it shows.** A committed draft that was only sized meets a `bytes` rule as soon as it is renamed there, so the reader gets zeros.

**Cause**, from reading the code. `must_grow_again` compares sizes, since a commit forgets holes.

**Open.** No fix has been tried.

**Test.** `open commits::a_hole_that_is_renamed_does_not_meet_a_bytes_rule`, which is marked as known to fail.
