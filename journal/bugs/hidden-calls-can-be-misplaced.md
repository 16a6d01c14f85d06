# Two kinds of call that the server cannot see can be misplaced

With `ptrace_scope` above 1, a write with `RWF_NOAPPEND` is appended if it aims among bytes that another writer has just added. An io_uring call with no offset is refused one call late if its ring is in memory that the process already had, or its entry was overwritten.

**Found by** an audit of the limits that the manual and the journal admitted.

**Cause.** No request says which flags or which ring it came by, so the server infers both. See [the write](hidden-noappend-appends.md) and [io_uring](../io-uring.md).

**Open.** Both inferences were narrowed as far as the kernel's requests allow.

**Test.** `open as_root::a_hidden_write_that_declines_to_append_is_not_appended_after_anothers` shows the first. The second was reasoned.
