# A thread on a timer was taken to be stuck

A 45 s `Event.wait` earned two healthy tasks `EDEADLK`.

**Cause.** Any thread in `futex` or `poll` counted as stuck after 20 s.

**Fix.** Only if its call is seen to have no time limit.

**Test.** `waits deadlocks::a_thread_on_a_long_timer_is_not_stuck`.

**Cost.** A circle with a thread on a timer, as in Go's runtime, is named by `weir status` and not broken.
