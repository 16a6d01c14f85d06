# Clean tasks that ended together took their server past its memory limit

**Found by** independent testing, before any release.

**How it showed.** Four tasks of a step with `retry = "clean"` each wrote 6,000 files under `"exit"` on one node with `--memory 32MiB`, and ended together. The server peaked at 268 MiB, where 128 are allowed, and another step's create got `ENOSPC`. Before such tasks sealed their files, it peaked at 89 MiB.

**Cause.** Sealing wakes all of a task's resting files at once. Each task was held to 8,192, but nothing counted the node's.

**Fix.** A clean task with over 256 resting files first sets room aside for them, and as much again for others' new files (mount `growing/wakings.rs`). If there is none, it commits them one by one, as a task with over 8,192 does.
It does not wait for room, since the task that has it may need memory which only this one's success would free.

**Test.** A unit test checks the sharing. The run above takes a minute, and is not among the tests.
