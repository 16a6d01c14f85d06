# Callers for metrics cost without bound

Also `idle-metrics-callers-stop-tasks`, `metrics-request-outgrows-memory`.

**How it showed.** Idle connections used up threads and descriptors, which stopped tasks or aborted servers. One long request took 400 MiB.

**Cause.** `tiny_http` has a thread for each caller, and no limits.

**Fix.** `hyper` serves them on the server's runtime: 64 callers, of which the oldest makes way, 16 KiB and 30 s each, and one answer at a time.

**Test.** `commands`: `idle_callers_for_metrics_take_no_threads_and_few_descriptors`, `an_endless_request_for_metrics_is_cut_off`.

**Cost.** Connections are not kept alive.
