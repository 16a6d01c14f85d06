# The scout and the reader disagreed on left-out and lost files

A chunk that was left out of a short scan became a match, and failed its step. A match stayed blocked on a failed chunk that had been left out. Another used up its attempts in the seconds for which its holders were away.

**Found by** a design review, and independent testing of workers. Reproducers: `left-out-file-fails-a-step`, `imager-stays-blocked-on-a-left-out-file`, `match-is-given-up-while-its-holders-restart`.

**Cause.** The scout asked only whether a file had failed.

**Fix.** It goes by the file's whole standing. A left-out file is no match for its directory's readers, and blocks none. A lost one blocks its match at no cost, for up to 10 minutes after a node's loss.

**Test.** `work endings::a_chunk_that_was_left_out_is_no_match`, `a_match_runs_again_once_its_failed_chunk_is_left_out` and `a_match_is_run_once_its_holders_are_back`.
