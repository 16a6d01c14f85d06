# A discard after a plain stop skipped its checks

**Found by** independent testing of the operator's tools: `discard-after-down-skips-its-checks`.

**How it showed.** After a restore and a plain `weir down`, the first `weir down --discard` deleted a result of which `save_to` had another version.

**Cause.** A plain stop recorded that all was saved without looking at the copies, and the discard of a stopped cluster trusts that record.

**Fix.** Every stop makes the check of `weir wait --saved`. If no node can make it, that is a doubt too.

**Cost.** A plain stop looks at the copies, for two minutes at most.

**Tests.** `saving keeping::a_plain_stop_does_not_clear_the_way_for_a_discard`.
