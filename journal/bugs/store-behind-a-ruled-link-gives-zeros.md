# A store whose ruled name is a link gives zeros

**Found by** independent testing with real programs: `store-behind-a-ruled-link-gives-zeros`.

**How it shows.** One task makes `drafts/7` and links `cubes/7.zarr` to it, and a later one fills it. In between, a listed reader of `cubes/*.zarr` is told that the chunks are missing, and zarr gives zeros.

**Cause.** The kernel follows the link, so `input_around` sees only the target's path, which has no rule. The wait at the link is only for the task that made it.

**Fix.** A task remembers each such link that it follows, and its later calls on the target are judged by the link's path. The writer step must have made the folder, since a link to any other [only stages it](staged-link-hangs-its-reader.md). A link inside a store counts too.
Waiting in `readlink` for the whole writer step was turned down, since a reader whose chunks are all there would wait too. That is done only once a task has followed 4,096 such links.

**Cost.** The kernel asks for such a link at each walk. A listing behind it, or a look for a name that never comes, lasts until the writer step ends, as it does in a folder that was moved there.

**Second fix.** A link above a store, and one to a folder that another step had made for the writer, still gave zeros. A reader's task now also remembers links above its inputs, and judges each store below as if it had a link of its own.
The writer's tasks remember the same links, and tell such a folder when they first write in it, as under a rule that takes every name.

**Its cost.** The kernel asks at each walk for any link above a ruled file, for that rule's readers and its writer. Past 4,096 links in one task, those above a store and those of a writer are not remembered.

**Open.** Until the writer step has written through the link, another step's folder gives zeros, as `open firing` shows. Nothing tells it from a staged one, where the wait was tried and hung plain jobs.
A store with only a directory rule [has no such waits](store-still-gives-zeros-by-two-routes.md), behind a link or not.

**Test.** In `firing stores`: `a_reader_waits_for_the_chunks_of_a_store_behind_a_link` and `a_reader_waits_behind_a_link_above_a_store_or_to_a_folder_that_its_writer_has_worked_in`.
