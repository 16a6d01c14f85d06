# A free lock was never taken under a quick timer

**How it showed.** A profile of [a server that passed its cap](busy-server-passes-its-cap.md) showed thousands of requests for locks, from a few programs with timers.
A program whose timer was quicker than the catalog then turned out to wait in `flock` for ever, though nobody had the lock.

**Cause.** Any signal ends a wait for a lock, and the round trip to the catalog counted as such a wait. The request ran on, got the lock and gave it back, while the program asked again.
During a cut, each signal so left one more request behind.

**Fix.** The first request of each call outlasts signals for a second, unless they kill. A node has 128 requests under way for each shard at most.

**Test.** `a_free_lock_is_taken_under_a_timer_that_is_quicker_than_the_catalog`, `waits_for_a_lock_that_signals_end_during_a_cut_leave_nothing_behind`.

**Cost.** While the catalog does not answer, `flock -w` with less than a second takes a second. A wait for another node's lock asks the catalog once more.
