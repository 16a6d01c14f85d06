# A renamed hole meets a `bytes` rule

**Found by** independent testing of the pipeline file's rules: `renamed-hole-meets-a-bytes-rule`.

**How it showed.** A committed draft that was only sized meets a `bytes` rule as soon as it is renamed there, so the reader gets zeros.

**Cause**, from reading the code. `must_grow_again` compares sizes, since a commit forgets holes.

**Fix.** Just before a commit, a home logs where the file's shortest unwritten range is, and whether it has others. Such a file grows again when it is renamed or linked to a `bytes` rule, and fails unless that task fills its holes. It is not streamed, and commits only as that task ends.
Every copy that is not streamed leaves the logged range unwritten, so a hole also outlasts a rewrite of the draft. If there were others, blocks of 64 KiB of zeros count as unwritten too, but only in the copy that is to meet the rule. At first they did in every rewrite, and independent testing showed that 4 of 46 whole drafts then failed.
A range that is cut off a copy and added again is a hole. A link to an uncommitted file with a hole is refused under a `bytes` rule, since its copy would write the zeros.

**What was rejected.** Asking a holder where the holes are: copies and the overflow turn written zeros into holes. Counting short runs of zeros as unwritten: that fails a draft whose header has zeros in it.
A list of 32 ranges in each generation was built and undone. Fields are stored by position and level 11 must not get new ones, so only the last can be left out, and `dates` is that. In `Shape`, which each growing file has several copies of, a list takes too much room.

**Cost.** A stored field and an op of level 12, 8 bytes more in each `Shape`, and one more entry in the log for each file that commits with a hole. A draft with several holes and a written block of zeros needs that block written again. A rewrite of a draft with a hole is not streamed if it is then renamed to a streamed name (`short-hole-stops-a-stream`): to write the zeros at the rename would race with its writer.

**What is left.** If a draft has several holes, and the task fills the shortest and all long ones, or an earlier rewrite has filled the shortest, the others commit as zeros, as in a staged run. Holes between thousands of scattered writes are filled with zeros as the file grows, and then cannot be told from written bytes.
To refuse every such file would refuse those that were written whole in a random order. A draft that was committed below level 12 is not known to have holes.

**Tests.** `copies kept::a_hole_that_is_renamed_does_not_meet_a_bytes_rule` and `a_drafts_short_or_old_hole_is_told_from_its_written_zeros`, and `a_draft_whose_holes_a_later_task_has_filled…`. For what is left, `open commits::a_hole_between_scattered_writes_does_not_meet_a_bytes_rule`.
