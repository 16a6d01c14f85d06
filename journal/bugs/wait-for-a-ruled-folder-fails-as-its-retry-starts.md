# `weir wait` on a ruled folder fails as a retry starts

An attempt was running, and had written a file in an `after` directory. `weir wait` waited for that directory. A retry with the same `--task` replaced the attempt, and the wait gave 1 at once, though the retry succeeded.

**Found by** independent testing of the fix for [a wait during a retry](waiter-for-a-retry-fails-if-its-folder-is-remade.md). Reproducer: `wait-for-a-ruled-folder-fails-as-its-retry-starts`. 0.10.0 has it too.

**Cause**, from reading. The wait goes on only if the folder has gone, and not if a member has failed.

**Open.** No fix was tried.

**Test.** None yet. It needs a sign that `weir wait` has begun to wait.
