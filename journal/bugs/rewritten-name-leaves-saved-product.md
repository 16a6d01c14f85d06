# A name that was deleted from a product and written again was missing from its copy

**How it showed.** A task ran `rm z/a; echo 2 > z/a`, and `z` was deleted before the saver came to it. The new `a` ended in `.weir-replaced`, and `weir wait --saved` gave 0.
Likewise a deleted link took the place of the deleted file that had followed it.

**Cause.** The errands that set a name aside or make a link ranked after all deleted files. Only a look at the mount stopped them, and the mount no longer had the name.

**Fix.** Both carry a version of their directory's shard, and take their turn by it. A task that succeeds leaves out the names that are in use again.

**Tests.** In `saving successors`: `a_name_that_is_deleted_from_a_product_and_written_again_stays_in_its_copy`, `of_a_deleted_link_and_a_deleted_file_the_later_is_in_place`.

**Cost.** A task that changes a saved folder in place ends with one more log entry in each shard from which it deleted.
