# An older file that was linked or moved into place freed an input

Under `until`, a task looked at an input's header, and then put an older result at the output's path by `ln`, or by moving its folder. The input was freed.

**Found by** independent testing of the core. Reproducer: `old-output-linked-or-moved-in-frees-an-input`.

**Cause.** Both calls make a growing copy for the caller, and that counted as closed just then, after the input's `open`.

**Fix.** The copy counts as closed when the task closed its original. If the task never wrote that, it counts as closed before the task opened anything.

**Test.** `keeping taken::only_a_tasks_own_file_frees_an_input_by_a_link_or_its_folders_move`, whose link failed without the fix.

**Cost.** A task that publishes an earlier task's draft in these ways frees no input, as with a plain `mv`.
