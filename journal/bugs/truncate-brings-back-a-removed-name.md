# Cutting a file to nothing brought its removed name back

**How it showed.** `truncate(a, 0)`, or an open with `O_TRUNC` and no `O_CREAT`, raced with another node's `rm a` or `mv a b`. Both got 0, and a new, empty `a` existed. Found by the outside check.

**Cause.** Emptying a file logs a create that may replace anything, and the log accepted that for a missing name.

**Fix.** That create now needs the name to exist, and the caller gets `ENOENT`. The kernel does not pass `O_CREAT` on for a name that it has found, so an open makes the file again if its flags have that.

**Tests.** `names renames::as_root::cutting_a_file_to_nothing_does_not_bring_its_name_back` and `unless_the_open_may_create_it`.

**Hidden flags.** A program whose call the server may not see still brought the name back. Its open now brings the view up to date before the kernel's second walk, so that the kernel itself goes by `O_CREAT`:
`handles as_root::a_hidden_programs_truncation_makes_a_removed_name_only_if_it_may_create_it`.

**Cost.** A look in `/proc` for each open that empties a committed file, and a round trip if it is hidden. Such an open gets `ENOENT`, even with `O_CREAT`, if another node removes the name during the call.
