# `link/..` was dropped as text

**How it showed.** `weir rm -r MOUNT/current/../cal` removed the top's `cal`, where `ls` showed `nights/cal`.

**Cause.** `paths::inside` removed dots without looking for links.

**Fix.** The kernel resolves a path up to its last `..`, if a name comes before that.

**Test.** `commands`: `dots_after_a_link_lead_where_the_kernel_takes_them`.

**Cost.** A path from the top of the mount, such as `a/../b`, is refused. One through a mount needs that mount to work.
