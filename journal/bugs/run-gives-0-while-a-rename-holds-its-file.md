# `weir run` gave 0 while another task's call held its file

**How it showed.** In the outside check, with seed 830417, a task got 0 during `weir down`, and a later task read the version before. Another task on its node had been renaming over that name. The tester who ran the check repeated it with a paused leader and a crash.

**Cause.** A rename, a `touch` or a removal holds a growing file, so that it is not judged meanwhile. The task's end took a held file for one whose rule needs others, as under `after`, and left it growing.

**Fix.** The end of a task waits for every hold on its closed files.

**Test.** `tasks endings::status_0_waits_for_a_file_that_another_tasks_call_holds`.

**Cost.** `weir run` lasts as long as such a call.
