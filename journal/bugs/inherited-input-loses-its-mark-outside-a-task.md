# Outside `weir run`, an inherited input passes no mark on

**Found by** independent testing of a cluster under faults: `inherited-input-loses-its-mark-outside-a-task`.

**How it shows.** Outside `weir run`, a program that inherits a marked input, as in dash's `tee copy <image`, makes outputs with no mark.

**Cause**, from reading the code. Only `weir run` looks at inherited descriptors. A process should be marked at its first read through another's handle.

**Open.** No fix has been tried.

**Test.** `open marks::an_inherited_input_passes_its_mark_on_outside_a_task`, which is marked as known to fail.
