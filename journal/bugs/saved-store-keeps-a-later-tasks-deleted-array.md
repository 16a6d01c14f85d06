# A saved store kept a deleted array that a second task had added

**How it showed.** One task made a store, a second added a subfolder, and a third deleted that and rewrote the metadata. The copy kept the subfolder, and `weir wait --saved` gave 0. A tester of the operator's commands found it.

**Cause.** A product ended where the maker of its folders changed, and nothing had been written in the subfolder.

**Fix.** The folders above count too, if a file of their maker lies directly in them. Any file below would not do: a night's folder is made by whichever task comes first, and has that task's result in a subfolder.
[A store without such a file](folder-is-not-known-for-one-product.md) looks the same.

**Tests.** In `saving edits`: `a_part_that_another_task_has_added_to_a_store_leaves_its_copy` and `another_tasks_result_in_a_nights_folder_stays_saved`.

**Cost.** In a night's folder that has such a file, what a task deletes while it writes there goes to `.weir-replaced`.
