# A CAPIO-CL reader of a folder is told that its files are missing

**Found by** independent testing of CAPIO-CL: `capio-reader-of-a-store-is-told-its-files-are-missing`.

**How it shows.** One module writes `cal/*.ms/*`, and another reads `cal/*.ms`. The reader's `test -e cal/7.ms/1` is false at once, though the writer's next task brings that file, and the reader commits half a result with status 0.
An input of `out` with an output of `out/*/*.fits` does the same. With `"cal/*.ms/"` the reader waits. A listing gets `EIO`.

**Cause.** `directories` in `capio/translate.rs` asks that the name be literal and a direct parent, which the manual does not say of a wildcard. The files get a rule with a writer and no readers,
and that keeps them out of the rule for their folder. [A permanent folder](capio-permanent-folder-is-not-saved.md) has the same cause.

**Fix.** Such an input is refused until it ends in `/`, or its module also reads the files below it. Taking it for a folder would make a reader's listing wait for a module that writes there only after that reader has ended.

**Test.** In `weir-rules`, `capio a_name_that_may_be_a_file_or_a_folder_is_refused_until_it_ends_in_a_slash`.
