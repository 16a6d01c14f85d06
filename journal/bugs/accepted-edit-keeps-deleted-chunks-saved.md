# What an accepted edit had deleted stayed in the saved store

**How it showed.** A task deleted a chunk, wrote another and failed. After `weir accept` the copy had both, and `weir wait --saved` gave 0. A tester of the operator's commands found it.

**Cause.** Only a retry took up the names that the log kept.

**Fix.** `weir accept` does so, for the folders in which it keeps a file of that task. Until then the copy is the old version, whole. [A corrected command that is no retry](folder-is-not-known-for-one-product.md) stays open.

A first fix had each `weir wait --saved` do it, once the folder had a newer file. That set aside a later result of the same name, and took an older accepted file for a newer one. A review found those, as
`old-failed-edit-sets-aside-a-later-result` and `failed-clearing-guts-an-accepted-store`.

**Tests.** In `saving edits`: `what_a_failed_edit_deleted_leaves_the_copy_once_it_is_accepted` and `what_a_failed_task_deleted_does_not_take_a_later_result_of_that_name`.

**Cost.** One more query in `weir accept`. Protocol 8.

**Limits.** A review found three by reading. None was run, and none has a test. What an earlier attempt than the accepted one deleted stays saved. So it does if `weir accept` fails in its last step, or under `"close"`, where there is nothing to accept.
