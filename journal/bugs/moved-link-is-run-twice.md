# A link that had succeeded was run again under its new name

**Found by** independent testing of the core: `moved-link-is-run-twice`.

**How it showed.** The matches were symbolic links. Each was summed once, renamed, and summed again, and the worker gave 0.

**Cause.** A success follows a rename only if it has opened its match, and the path that is opened through a link is never the link's.

**Fix.** An open at or below a link's target counts as one of the link. It costs nothing.
The kernel caches links, so weir cannot see one being followed out of the mount. Such a link is a new match under a new name.

**Test.** `keeping matches::a_link_that_has_been_read_through_is_not_run_again_under_another_name`.
