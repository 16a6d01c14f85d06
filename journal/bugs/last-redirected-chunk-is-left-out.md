# The last redirected chunk is left out

**Found by** independent testing of tasks and workers: `last-redirected-chunk-is-left-out`.

**How it shows.** With `at_least`, if the shell opens the tasks' outputs, the step's last chunk is left out of its scan long before the deadline.

**Cause**, from reading the code. The deadline ends with the writer step, and a provisional success counts towards that. A redirected output commits only after its `weir run` has exited.

**Open.** No fix has been tried.

**Test.** `open firing::a_scan_waits_for_the_redirected_output_of_its_last_task`, which is marked as known to fail.
