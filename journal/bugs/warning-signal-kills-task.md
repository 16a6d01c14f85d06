# A scheduler's warning killed `weir run`

**How it showed.** XCPU and RTMIN killed the task, and URG was dropped.

**Cause.** Only eight listed signals were passed on.

**Fix.** All are, but for faults and job control.

**Test.** `commands`: `a_task_gets_whichever_signal_a_scheduler_warns_with`.
