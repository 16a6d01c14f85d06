# An incomplete file that took a folder's place was saved with no note

**Found by** independent testing of the operator's tools: `incomplete-file-in-a-folders-place-has-no-note`.

**How it showed.** The archive had a folder under the name of tonight's result, which was made from a short scan. `weir wait --saved` gave 0, and the copy had no `.weir-incomplete` beside it.

**Cause.** The note was written first. The folder was then set aside, and took that note along as its own.

**Fix.** Whatever is no file is set aside before the note is written.

**Cost.** One more `stat` for each incomplete copy.

**Test.** `saving proofs::an_incomplete_file_keeps_its_note_in_the_place_of_a_folder`.
