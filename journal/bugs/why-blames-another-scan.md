# `weir why` blamed another scan

**How it showed.** Four images each waited for their own scan. `weir why img/4` went on to `cal/1`, and gave advice about that.

**Cause.** It followed the writing step's two waits whose paths ended most like the given one, however unlike they were.

**Fix.** For a growing file it follows the waits of the tasks that write it. For a missing one it follows waits and failed inputs whose wildcards have matched the same text. Otherwise it says that no cause is known.

**Test.** `commands why::only_the_waits_of_a_paths_own_task_or_scan_are_followed`.
