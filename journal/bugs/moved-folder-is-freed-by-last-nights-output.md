# Inputs that came with their folder were freed for last night's outputs

`mv stage/a in/a` brought files under `keep = { until }`, and they went unread. A tester of the promises found it.

**Cause.** The old outputs were noted on the files. Those then grew again to meet their new rule, and the copies lacked the note.

**Fix.** A copy inherits it.

**Test.** `tasks freeing::an_earlier_output_does_not_free_an_input_that_comes_with_its_folder`.
