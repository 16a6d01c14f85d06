# Cutting a file to nothing brought its removed name back

**How it showed.** `truncate(a, 0)`, or an open with `O_TRUNC` and no `O_CREAT`, raced with another node's `rm a` or `mv a b`. Both got 0, and a new, empty `a` existed. Found by the outside check.

**Cause.** Emptying a file logs a create that may replace anything, and the log accepted that for a missing name.

**Fix.** That create now needs the name to exist, and the caller gets `ENOENT`. The kernel does not pass `O_CREAT` on for a name that it has found, so an open makes the file again unless its flags can be read and lack that.

**Tests.** `answers renames::as_root::cutting_a_file_to_nothing_does_not_bring_its_name_back` and `unless_the_open_may_create_it`.
