# `weir wait --saved` took last night's copy

**Found by** independent testing of the operator's tools: `wait-saved-passes-a-failed-remake`. Two other testers found `wait-saved-takes-last-nights-copy-beside-idle-workers` and `wait-saved-takes-last-nights-image-under-workers`.

**How it showed.** It gave 0 for an image that was still to come, while workers were between two scans. It also did for a store that a task had removed, and then failed to make again.

**Cause.** A step with one success and nothing running passed for over. And any debt near a missing name, even a remover's, passed for proof of a deleted result, after which the path was never looked at again.

**Fix.** A step with an open queue may bring more. A debt proves nothing: the wait lets it be paid, and then [judges the path afresh](../proving-a-save.md).

**Cost.** A wait for a file that was deleted before it was saved now lasts while its writer step runs, like that for any other deleted file.

**What failed.** The first version waited for the whole step if a store that it had seen whole was removed meanwhile (`wait-saved-hangs-if-its-store-is-removed-meanwhile`). `saving proofs::a_wait_ends_if_its_whole_store_is_removed_while_it_is_being_saved` covers that.

**Tests.** `saving proofs::idle_workers_may_still_bring_tonights_result` and `a_store_that_a_task_fails_to_make_again_is_not_saved`.
