# `weir rm -r .*` removed the folder above

**Found by** independent testing of the operator's tools: `weir-rm-of-dot-names-removes-the-night`.

**How it showed.** `sh` expands `.*` to `. .. .tmp`, and the whole night went.

**Cause.** `.` and `..` were resolved like any other path.

**Fix.** A path that ends in either is refused, before anything is removed.

**Tests.** `commands destroying::rm_refuses_the_dots_that_a_shell_expands`.
