# A task waited for its own hold on a directory

**Found by** independent testing of the fixes: `task-waits-for-its-own-hold`.

**How it showed.** `obs/*` had an `after` rule with no `writer`, and had fired. A task removed its own temporary file in `obs/1/work`, and then listed its inputs in `obs/1/raw`, whose writer step was still open.
The listing hung, in the task's first attempt. Once it had been killed, another task's listing got `EIO`. Both had worked before [subfolders were held](firing-speaks-for-too-much.md).

**Cause**, from reading the code. `hold_thinned` goes by `is_retry`, which is true of any task with an id, and does not ask who made the removed name. `await_refill` then waits for the holder's success, even if the caller is the holder.

**Also seen.** A repeat of the rule's `writer` that removed only its own temporary file, and then failed, left a whole subfolder's listing with `EIO`.

**Fix.** The hold was undone, at the cost of its bug. Only the reproducer shows this.
