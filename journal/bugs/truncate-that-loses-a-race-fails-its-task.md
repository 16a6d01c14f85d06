# A truncation that lost to a removal failed its task

**How it showed.** `truncate(a, 0)` raced with another node's `rm a`. Now and then it got `EIO` where a disk gives `ENOENT`, and its task failed even if the program went on.
A review of [the fix for that race](truncate-brings-back-a-removed-name.md) found it.

**Cause.** If the name went after the kernel had looked it up, the call was refused like a write to an open file that was deleted.

**Fix.** A truncation with no handle gets `ENOENT` then, and fails nothing.

**Test.** `names renames`: `as_root::a_truncation_that_finds_its_name_gone_gets_enoent`, which forces the order, and `a_truncation_that_loses_to_a_removal_does_not_fail_its_task`.
