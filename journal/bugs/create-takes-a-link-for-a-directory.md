# A create that raced with a link got `EISDIR`

In a crowded directory, an `open` with `O_CREAT` lost its name to another node's symbolic link. It was told that the name is a directory.

**Cause.** Such a create is made in its OPEN, which gave `EISDIR` for anything but a file.

**Fix.** For a link or a pipe it gives `ESTALE`, so the kernel walks the path again and follows the link. A create that the library has not announced has used up that second walk,
so its program gets the `ESTALE` and its task fails.

**Test.** `waits crowds::a_create_in_a_crowd_follows_a_link_that_has_just_taken_its_name` runs the race a hundred times.
