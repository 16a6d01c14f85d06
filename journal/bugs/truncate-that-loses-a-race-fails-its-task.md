# A truncation that loses to a removal fails its task

**Open.** `truncate(a, 0)` races with another node's `rm a`. Now and then it gets `EIO` where a disk gives `ENOENT`, and its task fails even if the program goes on.
A review of [the fix for that race](truncate-brings-back-a-removed-name.md) found it. 0.4.0 has it too.

**Cause,** from the code. If the name goes after the kernel has looked it up, `growing_for` refuses the call as it would a write to an open file that was deleted.

**To avoid it,** do not remove a file that another task may be cutting. Otherwise run the task again.

**Left to try.** Give `ENOENT` to a truncation that comes with no handle, and fail nothing.

**Test.** `answers renames::a_truncation_that_loses_to_a_removal_does_not_fail_its_task`, which is expected to fail when it hits the race.
