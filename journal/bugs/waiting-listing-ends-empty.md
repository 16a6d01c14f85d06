# A reader's folder was removed or moved under it

Reproducers: `waiting-listing-ends-empty`, `listing-waits-on-a-folder-moved-aside`.

**How it showed.** After `rm -rf out; mkdir out`, a glob was empty with status 0. After `mv out old; mkdir out`, `ls out` waited for ever.

**Cause.** A removed folder gave a plain `ENOENT`, and a wait followed the folder's id.

**Fix.** Both send a listed reader along its path again. One that stands in the folder gets `ESTALE`, and its task fails.

**Test.** `a_reader_that_stands_in_a_removed_folder_fails`, `a_waiting_listing_goes_on_to_the_folder_that_takes_its_path`.
