# Two names of a growing file diverged

A read-write handle changed one of them.

**Cause.** A first write that joined a growing file did not look for other names.

**Fix.** It does, and gets `EPERM`.

**Test.** `handles names::a_growing_file_with_two_names_is_not_changed_in_place`.
