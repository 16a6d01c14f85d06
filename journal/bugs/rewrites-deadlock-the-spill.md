# Many rewrites at once deadlocked a spilling node, and kept their buffers

Reproducers: `rewrites-deadlock-the-spill`, `rewrites-keep-scratch-buffers`.

**How it showed.** 3,000 rewrites that committed together hung for good, with 500 threads spinning. A task that rewrote 150 files again and again took a server
to 201 MiB of the 160 allowed.

**Cause.** Each rewrite of a file that is on disk ran `Store::save` on a thread of the one pool, and waited there for a spill that was queued behind it. Each also mapped
a buffer of 5.5 MiB, and none was ever unmapped.

**Fix.** Two threads make all such saves (store `spill/savers.rs`), and up to 64 share one sync. Their batches are a 32nd of `--memory` at most, and idle buffers are unmapped
each second. glibc is held to four heaps: the soak's server had 55, with 48 MiB in them.

**Test.** `a_crowd_of_saves_takes_few_threads_and_leaves_spilling_to_go_on`.

**Cost.** Threads share heaps, and so may wait for each other in `malloc`. That was not measured.
