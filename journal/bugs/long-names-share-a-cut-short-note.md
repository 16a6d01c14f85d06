# Two long names shared one `.weir-cut-short` note

**Found by** independent testing of the operator's tools: `long-names-share-a-cut-short-note`.

**How it showed.** Saving a whole file deleted the note of a cut-short one whose name began with the same 240 bytes.

**Cause.** The note's name was cut to fit.

**Fix.** A shortened name ends in a digest, for both kinds of note.

**Tests.** `saving keeping::a_cut_short_file_keeps_its_note_beside_a_like_long_name`.
