# A follower kept a draft whose folder had been moved aside

**How it showed.** Under `"exit"`, a writer filled `out/a`, moved it to `out/a.bad` and wrote it afresh. A streaming `cat out/a/f` gave the draft with status 0. A tester of ordinary programs found it.

**Cause.** The follower's `close` asked only whether the file itself had been moved.

**Fix.** If its folder has had another path since before the commit, the `close` looks at what has the old path now, and gets `EIO` if that is another file.

**Open.** A reader that has entered the folder, as by `cd out/a; cat f`, and does not stream, stays in it and gets the committed draft, as on a disk. Run after its writer, it would get the final file. No fix has been tried. Open inputs by their paths from the top.

**Test.** `answers reads::a_follower_fails_if_its_folder_is_moved_aside_for_another_before_the_commit`, and `a_reader_that_stands_in_a_folder_which_is_moved_aside_gets_no_draft`, which is expected to fail.
