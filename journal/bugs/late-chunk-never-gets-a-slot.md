# A late chunk of the oldest scan never got a slot

**Found by** independent testing under stress: `late-chunk-never-gets-a-slot`.

**How it showed.** One ingest node started some seconds late. The cluster filled, every attempt waited for room, and the chunk that would have made room was never run.

**Cause.** The queue forgot a directory's age once it had no open match, so its next match was the youngest of all. Only an older match may run beside stalled ones.

**Fix.** At level 12 a directory keeps its age until the step is reset, or until 2,048 later ones have no open match either.

**Cost.** The root group holds up to 4,096 more paths for each queue.

**Tests.** `root::queues::tests::a_late_match_has_the_age_of_its_scan`, in `weir-core`.
