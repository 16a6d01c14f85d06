# A store whose ruled name is a link gives zeros

**Found by** independent testing with real programs: `store-behind-a-ruled-link-gives-zeros`.

**How it shows.** One task makes `drafts/7` and links `cubes/7.zarr` to it, and a later one fills it. In between, a listed reader of `cubes/*.zarr` is told that the chunks are missing, and zarr gives zeros.

**Cause.** The kernel follows the link, so `input_around` sees only the target's path, which has no rule. The wait at the link is only for the task that made it.

**Fix.** A task remembers each such link that it follows, and its later calls on the target are judged by the link's path. The writer step must have made the folder, since a link to any other [only stages it](staged-link-hangs-its-reader.md). A link inside a store counts too.
Waiting in `readlink` for the whole writer step was turned down, since a reader whose chunks are all there would wait too. That is done only once a task has followed 4,096 such links.

**Cost.** The kernel asks for such a link at each walk. A listing behind it, or a look for a name that never comes, lasts until the writer step ends, as it does in a folder that was moved there.

**What failed.** A reader's task was made to remember links above its inputs too, and the writer's to tell another step's folder when it first wrote there through a link. Independent testing found that both hung plain readers, so they were undone.
No directory rule fires behind a link, so a whole scan's listing waited for the whole step (`link-above-a-fired-scan-hangs-its-listing`). And a `__pycache__` made a staged folder an input (`side-file-makes-a-staged-folder-an-input`).

**Open.** A link above the store, and one to a folder that another step made for the writer to fill, still give zeros. `open firing` shows both.
Behind a link above them, a store or a ruled file that has yet to come is missing too (`store-to-come-behind-a-link-is-missing`).
A store with only a directory rule [has no such waits](store-still-gives-zeros-by-two-routes.md), behind a link or not.

**Test.** In `firing stores`: `a_reader_waits_for_the_chunks_of_a_store_behind_a_link` and `a_link_above_a_scan_or_a_side_file_in_a_staged_folder_holds_no_reader`.

**Ended** since [such folders must be declared](../declaring-folders.md). A reader now waits at the link until the writer step has ended. The test is `firing stores::a_reader_waits_for_the_chunks_of_a_store_behind_a_link`.
