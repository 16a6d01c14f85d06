# Saving `x` deleted a saved `x.weir-cut-short`

**How it showed.** A scan that had been copied back with its note passed for whole.

**Cause.** Whatever had that name was taken for a stale note.

**Fix.** It is removed only if it has the note's text, and the mount has no such file.

**Tests.** `saving targets::a_saved_file_that_is_named_as_a_note_stays`.
