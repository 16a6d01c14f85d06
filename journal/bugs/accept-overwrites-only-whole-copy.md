# What `weir accept` kept overwrote a whole copy, and lost its note in a rename

**How it showed.** A saved file was freed, its rewrite failed, and the operator accepted that. The stump replaced the only whole copy. Freed and renamed in its turn, it was saved with no `.weir-cut-short`. Found by a tester of the operator's commands.

**Cause.** `weir accept` refuses only while the catalog keeps the earlier version. Only the copying of files with bytes knew of notes.

**Fix.** A file that is cut short sets aside what is at its path. A freed one's errand says that it is cut short, and its name is never condensed.

**Test.** `saving parked::what_is_cut_short_overwrites_no_whole_copy_and_its_note_follows_it`.

**Related.** That tester's case of the lost note was `carried-copy-loses-its-cut-short-mark`.
