# A lock with a changed page deadlocked

The task and its server outlived SIGKILL.

**Cause.** The server held the file's `starting` lock while the kernel dropped the page, whose write-back needed that lock.

**Fix.** Pages are dropped after it is released. `O_TRUNC` also counts as a change, so that the page is refused and does not land in the emptied file.

**Test.** `handles mappings::a_lock_returns_although_a_changed_page_is_out_of_date`.
