# `--mount DIR/` could not start again

**How it showed.** `weir up` failed with "File exists" after `weir down`.

**Cause.** The slash made calls follow the link that a stop leaves.

**Fix.** Paths are normalised as the folder is read, which mends stored clusters too.

**Test.** `commands`: `a_mount_that_was_given_with_a_slash_starts_again`.
