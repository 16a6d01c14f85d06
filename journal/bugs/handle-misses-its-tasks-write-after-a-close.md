# A handle on a removed file can miss its task's write

**Found by** independent testing of the fixes for 0.11.0: `handle-misses-its-tasks-write-after-a-close`.

**How it showed** (fcef23f0, 19 of 40 rounds; 22 on 0.10.0; no fault and no rule). A task opens a committed file of 8,893 bytes read-write, and twice read-only. It takes `flock` on another file.
It then closes one read-only descriptor, unlinks the file, and writes at its end. A `pread` of the other read-only descriptor gives the old bytes and end-of-file, with no `ESTALE`.
It passes if nothing is closed (the control), or if the file keeps its name.

**Promise.** J8 and K3.

**Cause.** Not traced. It looks like a race between the closed handle's late RELEASE and `bring` or `may_follow` in `crates/weir-mount/src/calls/older_handles.rs`.

**Open.** No fix has been tried.

**No test.** It shows in about half of the tries, and its cause is not known well enough to force the order.
