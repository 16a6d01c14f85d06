# A staged link hung its reader

**Found by** independent testing of the fixes: `staged-link-hangs-its-reader`.

**How it showed.** A writer step only linked a finished folder into `in/*`. Its reader's listing of that folder then waited for the whole step.

**Cause.** [The fix for linked stores](store-behind-a-ruled-link-gives-zeros.md) took a folder for a store if the writer step had made only the link.

**Fix.** The step must have made the folder. That costs the wait in a folder that another step has prepared.

**Test.** `firing stores::a_reader_waits_behind_a_link_in_a_store_but_not_in_a_folder_that_was_only_staged`.
