# An older attempt overwrote its repeat's result

A scheduler started a task again while its first attempt still ran. The repeat wrote `out` and exited 0. The first then wrote `out` too, and also exited 0.

**Cause.** A repeat took the earlier attempt's place only in the count.

**Fix.** Starting a `--task` [fences its earlier attempts](../a-tasks-name.md#the-fence).

**Tests.** `retries fencing::*`.

**Cost.** A repeat waits for the earlier attempt's node, or for that node's retirement.
