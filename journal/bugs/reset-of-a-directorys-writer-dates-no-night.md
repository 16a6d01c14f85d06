# Reset of a directory's writer dates no night

**Found by** independent testing of [a fix](wait-saved-takes-a-copy-of-what-never-came.md): `reset-of-a-directorys-writer-dates-no-night`.

**How it shows.** After `weir reset STEP`, for a step that only a directory's rule names as a store's writer, `weir wait --saved` takes last night's copy of a store that never came.

**Cause.** A reset dated only the steps that a saving file rule names.

**Fix.** It dates every step that the rules name. A wait for a folder also asks the writers of the directories below it.

**Cost.** One small record in the roster for each step that has been reset by name.

**Test.** `saving nights::a_reset_of_a_directorys_writer_begins_a_night`.
