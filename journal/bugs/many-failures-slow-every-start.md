# Thousands of failed tasks stalled the catalog

After 15 minutes of a soak, most of the servers' time went into comparing variables, and a `mkdir` took 15 s.

**Cause.** [Each start](retries-forgets-failed-task.md) compared every variable with every variable of every failed task that had its command line. Each success searched the failures once for each of them.

**Fix.** A comparison goes straight to the first word that differs, and the search stops at the best match. A start still looks at each failure of its step.

**Test.** Core `root::steps::tests::thousands_of_failures_with_one_command_line_do_not_slow_the_next_start`.
