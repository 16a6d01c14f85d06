# A night was called stuck while it went on

**How it showed.** Status said "the night cannot go on", and `weir_cluster_night_stuck` was 1, in two nights that then finished by themselves. In one, a task of a step that fed nothing had failed, such as a plot.
In the other, a scheduler's retry was running, and had yet to write its failed file again.

**Cause.** Any step of a lower rank counted as a source of the scan, and a step that no rule names has the lowest. Only workers counted as mending a failed file.

**Fix.** A step holds a scan up only if the rules lead from it to the scan's writer. A step is also mending while it has running tasks, and a repeat has taken the place of each failed one.

**Tests.** `commands scans::only_a_step_that_feeds_a_scan_can_hold_it_up` and `scans::a_scan_is_not_stuck_while_all_that_has_failed_is_being_run_again`.
