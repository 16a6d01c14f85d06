# Under an `O_EXCL` lock, a task still read an old value

**How it showed.** `handles as_root::a_name_that_serves_as_a_lock_renews_its_makers_views` failed by chance on a busy machine, with a lost update and status 0: in 3 of 8 runs of an unoptimised build, 2 of 12 of an unoptimised 0.8.0, and none of 12 of its release build.

**Cause.** [The earlier fix](mkdir-lock-reads-an-old-value.md) renews a task's views only if a name has ever left the lock's folder, and asked the folder's view. For a create or a hard link it took that view to be up to date. But the log's answer shows only the new name ahead of the view, and the last holder's removal could still be on its way.

**Fix.** Every such call brings its folder's view up to date first, as `mkdir` already did. The exception is deleted.

**Test.** The same one.

**Cost.** One more round trip for each hard link, and each create with `O_EXCL`, which `cp`, `tar` and `mkstemp` use. Putting the time of the folder's last removal into the create's answer would save it; that was not tried.
