# Under `after`, a retry on another node got `EBUSY` for good

**How it showed.** A task failed between its data and its flag. The data waited for the flag, so every retry on another node was refused. One without `set -e` went on to make the flag, which committed the failed attempt's data. A tester of the core found it.

**Cause.** A failed task's closed file gave way to another node's writer only under `closes`.

**Fix.** It does under `after` too, if all its tasks have failed. A retry that does not truncate it then [gets `EIO` once](retry-appends-to-its-failed-attempt-under-after.md).

**Test.** `tasks endings::after::a_retry_on_another_node_may_write_what_waits_for_its_flag`.
