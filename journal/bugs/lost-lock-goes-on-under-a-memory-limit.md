# Under a memory limit, a lost lock's holder wrote on

**How it showed.** Under `ulimit -m`, which Slurm sets in every job with a memory limit, `flock FILE COMMAND` outlived its server. Two updates gave 0, and the count was 1.

**Cause.** The holder's mark was kept in `RLIMIT_RSS`, and was left out without a word where that was a real limit.

**Fix.** It goes in `RLIMIT_RTTIME`, which Slurm neither sets nor passes on, and else in `RLIMIT_RSS`. With room in neither, the lock gets `ENOLCK`.

**Test.** `handles lost_locks::a_holder_with_a_memory_limit_can_lock…` and `a_holder_that_cannot_be_marked…`.

**Cost.** See [the mark](restart-frees-a-lock-unknown-to-its-holder.md).
