# A freed file that came back from an unsaved name was saved with another file's bytes, or not at all

**How it showed.** A freed `in/a` was renamed to a name that no rule saves. A new `in/a` of the same size was saved, and the freed file was renamed to `in/b`. The archive's `in/b` had the new bytes.
A file that was freed under an unsaved name and then given a saved one got no copy. `weir wait --saved PATH` gave 0 for both.

**Cause.** A freed file is saved from its old copy, which was known only by its size. Nothing noticed if there was none.

**Fix.** The copy must have the file's checksum. `weir wait --saved PATH` looks in the archive for each file that was renamed after it was freed, and gives 1 if that is missing.

**Tests.** `saving names::a_freed_file_that_comes_back_from_an_unsaved_name_is_not_given_its_successors_bytes`, and the unit test in `save/carry.rs`.

**Cost.** Such a copy is read once for each rename. The wait also gives 1 if that copy has since been moved out of the archive.

**Open.** The old copy is still overwritten while the freed file has an unsaved name, and the first test is expected to fail on that. `weir wait --saved` with no path, and `weir down --discard`,
do not miss it. A name that has been condensed keeps neither its checksum nor the mark of a rename, so it goes by its size and is not looked for.
To keep the copy, a shard would have to list every freed file that has left a saved name, in every round and for good. That has not been tried. Rename freed files straight to their last names.
