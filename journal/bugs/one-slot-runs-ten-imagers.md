# Attempts that never list their scan take no slot

**Found by** independent testing of tasks and workers: `one-slot-runs-ten-imagers`.

**How it showed.** Attempts that start before their scans fire, and never list them, all compute at once whatever `--slots` says.

**Cause**, from reading the code. An attempt for an unfired directory starts parked, and only a wait for a directory makes it ask for a slot (`wait_limited`). Its first `open` of a committed input should do so too.

**Fix.** An `open` in the matched directory waits for a slot once that has fired.

**Test.** `work waits::attempts_that_open_their_inputs_by_name_take_slots`.
