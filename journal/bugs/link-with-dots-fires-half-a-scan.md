# A link with `..` was resolved by its text

`weir wait` gave 0 for a link to `current/../done`, and a directory fired on it, although that file did not exist.

**Found** by independent testing of leads from a review (`link-with-dots-fires-half-a-scan.sh`).

**Cause.** The name before `..` was dropped, although it was itself a link.

**Fix.** Such a target is resolved by the kernel, as one that leaves the mount is.

**Test.** `firing flags::dots_after_a_link_lead_where_they_do_for_the_kernel`.
