# A paused leader took saved folders away

**How it showed.** After a pause of 4 s, half of 120 folders went to `.weir-replaced`.

**Cause.** It went on with errands that its successor had run.

**Fix.** [One saver](../one-saver.md) changes the target only through a work folder, which its successor removes.

**Tests.** `saving faults::a_saver_that_wakes_after_its_successor_changes_nothing`, `weir-node save::fence::tests`.
