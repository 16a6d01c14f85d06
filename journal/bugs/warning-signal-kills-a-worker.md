# A scheduler's warning killed workers

`SIGUSR1` ended `weir work`, and its attempts were killed without getting it.

**Found by** independent testing with users' programs. Reproducers: `parsl-3674-warning-signal-kills-workers`, `warning-signal-kills-a-workers-attempts`.

**Cause.** A worker heeded only the four signals that end it.

**Fix.** It passes on all that `weir run` does.

**Test.** `work endings::a_worker_passes_a_warning_signal_on`.
