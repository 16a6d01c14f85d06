# A store whose ruled name is a link gives zeros

**Found by** independent testing with real programs: `store-behind-a-ruled-link-gives-zeros`.

**How it shows.** One task makes `drafts/7` and links `cubes/7.zarr` to it, and a later one fills it. In between, a listed reader of `cubes/*.zarr` is told that the chunks are missing, and zarr gives zeros.

**Cause.** The kernel follows the link, so `input_around` sees only the target's path, which has no rule. The wait at the link is only for the task that made it.

**Open.** No fix has been tried. The wait in `readlink` could last as a listing of the store does, where the link leads to a folder with no rule. Moving the folder into place avoids it.

**Test.** `open firing::a_reader_waits_for_the_chunks_of_a_store_behind_a_link`, which is marked as known to fail.
