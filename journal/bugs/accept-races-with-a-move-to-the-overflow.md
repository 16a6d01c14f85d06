# `weir accept` races with a failed file's move to the overflow

**How it shows.** A failed file moves to the overflow three seconds after its failure. `weir accept` of 1,500 such files at that moment refused up to ten, saying that no node held them. `weir salvage` said the same.
If the holders let go a moment earlier, between the lookup and the first question, nothing seemed to survive, and `weir accept` would commit an empty file in place of the synced bytes. That was found by reading.

**Cause.** Both commands took the list of copies once, and a holder's "I have none" for final.

**Fix.** A holder lets go only after the move is logged, so that answer now leads to a second lookup. If the move comes in the middle of a copy, `weir accept` starts that file again.
`weir salvage` cannot take back what it has printed, and two copies of a file that was rewritten in place may differ. So it goes on from the overflow's copy only if that begins with the bytes already sent, by their digest.

**Tests.** The data plane's `keeping::remains_that_move_to_the_overflow_after_their_lookup_are_not_taken_for_empty`, and `faults overflow::failed_files_are_accepted_whole_while_they_move` and `a_salvage_goes_on_when_its_file_moves`.
