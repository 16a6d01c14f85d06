# Each waiting call took 80 KB

**How it showed.** 4,000 waiting opens took a server of 32 MiB to 327.

**Cause.** An `async fn` keeps its argument, and again each place that it is moved to. The helpers that wait did so with whole futures, several levels deep.

**Fix.** They box the future first, which leaves 12 to 15 KB. Calls for which the heap has no room get `ENOMEM`: from 4,300 on the smallest node.

**Test.** `thousands_of_calls_wait_within_the_cap`, `more_than_fit_are_refused`.

**Cost.** One allocation for each call that may wait.
